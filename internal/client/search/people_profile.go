package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Profile returns an answer with the newest profile of a key, if it has one.
func (r *Reader) Profile(ctx context.Context, key posting.Key) (answer api.Answer[api.Profile], err error) {
	start, term := time.Now(), shard.From(key, shard.People)
	within, cancel := r.inTime(ctx, shallowDeadline)
	defer cancel()
	noted := r.acquaint(met, key)
	found, covered := r.find(within, term.Shard, posting.ID(key))
	if found == nil {
		found = r.Seen(key)
	}
	shown, all := []*posting.Record{}, true
	if found != nil {
		r.unlisted.Add(key, struct{}{}) // it may be a rename of a version that this peer never saw
		shown, all = r.show(start, []*posting.Record{found}, covered.whole())
	}
	shown = slices.DeleteFunc(shown, (*posting.Record).IsRemoval)
	async.Receive(within, noted)
	answer.Results, answer.Partial = r.profilesOf(shown), !covered.whole() || !all
	answer.Shards, answer.TookMS = []api.ShardAnswer{shardAnswer(term, covered)}, millisecondsSince(start)
	answer.MarkLosses()
	return answer, ctx.Err()
}

// FindProfile returns the network's version of a profile, or nil. answered says that a quorum did, flagged or not.
func (r *Reader) FindProfile(ctx context.Context, key posting.Key) (current *posting.Record, answered bool) {
	s := r.scanOfOne(shard.Author(key, shard.People), posting.ID(key))
	ctx, cancel := s.patiently(ctx, stride{})
	defer cancel()
	covered := s.run(ctx)
	return s.pool.version(posting.ID(key)), covered.finished
}

// LearnProfile reads a key's profile in the background, at the link's pace, so that it has been seen afterwards.
// It does nothing while another such read is under way.
func (r *Reader) LearnProfile(key posting.Key) {
	if r.learning.Swap(true) {
		return
	}
	r.workers.TryGo(func() {
		defer r.learning.Store(false)
		if found, sure := r.Find(r.ctx, shard.Author(key, shard.People), posting.ID(key)); found != nil && sure {
			_, _ = r.See([]*posting.Record{found}) // or else the next request tries again
		}
	})
}

func (r *Reader) profilesOf(records []*posting.Record) []api.Profile {
	profiles := make([]api.Profile, len(records))
	for i, p := range records {
		profiles[i] = api.Profile{
			Key: p.Author.String(), Username: p.Username, DisplayName: p.DisplayName, Bio: p.Text, Version: p.Version,
			Payload: p.Payload,
		}
		parts := p.SignedParts()
		profiles[i].Signed, profiles[i].Signature = parts[0].Signed(r.Verifier.Network), parts[0].Signature()
		for _, part := range parts[1:] {
			signed := api.SignedVersion{Signed: part.Signed(r.Verifier.Network), Signature: part.Signature()}
			profiles[i].Merged = append(profiles[i].Merged, signed)
		}
	}
	return profiles
}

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
		shown, all = r.show(start, []*posting.Record{found})
	}
	shown = slices.DeleteFunc(shown, (*posting.Record).IsRemoval)
	async.Receive(within, noted)
	answer.Results, answer.Partial = r.profilesOf(shown), !covered.whole() || !all
	answer.Shards, answer.TookMS = []api.ShardAnswer{shardAnswer(term, covered)}, millisecondsSince(start)
	return answer, ctx.Err()
}

// LearnProfile reads a key's profile in the background, at the link's pace, so that it has been seen afterwards.
// It does nothing while another such read is under way.
func (r *Reader) LearnProfile(key posting.Key) {
	if r.ctx.Err() != nil || r.learning.Swap(true) {
		return
	}
	r.workers.Go(func() {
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
			Key: p.Author.String(), Username: p.Username, DisplayName: p.DisplayName, Bio: p.Text, Version: p.Version, Payload: p.Payload,
			Signed: p.Signed(r.Verifier.Network), Signature: p.Signature(),
		}
	}
	return profiles
}

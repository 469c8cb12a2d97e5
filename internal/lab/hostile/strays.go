package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A tombstone or a profile does not say where it belongs. These tricks have such records admitted, within the
// rate, and write them to where they could harm others' records.

const (
	// strayName is like no name that the lab searches for.
	strayName = "9qxj7"
	// strayPause fills a shard of people within the traffic of one storm, if keys are free.
	strayPause = 25 * time.Millisecond
)

// mimicPosts writes tombstones with the references of others' posts to their homes, to confuse a fold.
func mimicPosts() []trick {
	return every(2*time.Second, func(ctx context.Context, a *agent) {
		target, ok := a.target(shard.Shard.IsLane)
		if !ok {
			return
		}
		if post := a.readPost(ctx, target); post != nil {
			a.plantStray(ctx, shard.Shard{Home: target.Home}, mimic(a.signer, post))
		}
	})
}

// mimic returns a tombstone for a post of the signer's own that would have a record's time and sum.
func mimic(signer posting.Signer, record *posting.Record) *posting.Record {
	id, tag := record.ID, signer.Key().Tag()
	copy(id[8+copy(id[8:], tag[:]):], record.Sum[:])
	return must(signer.Tombstone(id))
}

// dump picks a shard to fill with profiles.
type dump func(context.Context, *agent) (shard.Shard, bool)

// falseHome is a home of people at the position of some child or lane.
func falseHome(_ context.Context, a *agent) (shard.Shard, bool) {
	homeAt := func(s shard.Shard) shard.Shard { return shard.Shard{Home: s.Position()} }
	child, ok := a.target(func(s shard.Shard) bool { return !s.IsHome() && homeAt(s).Content() == shard.People })
	return homeAt(child), ok
}

// cardShard is that of the card of some post's author.
func cardShard(ctx context.Context, a *agent) (shard.Shard, bool) {
	if target, ok := a.target(func(s shard.Shard) bool { return s.Content() == shard.Posts }); ok {
		if post := a.readPost(ctx, target); post != nil {
			return shard.CardOf(post.Author.Tag()).Shard, true
		}
	}
	return shard.Shard{}, false
}

// fillWithProfiles writes enough new identities' profiles to one shard after another to make each split.
func fillWithProfiles(dumps ...dump) []trick {
	return every(time.Second, func(ctx context.Context, a *agent) {
		to, ok := oneOf(a, dumps)(ctx, a)
		var writes sync.WaitGroup
		defer writes.Wait()
		for n := 0; ok && n < shard.SmallCapacity*9/8 && async.Sleep(ctx, max(strayPause, a.captive.KeyTime)); n++ {
			writes.Go(func() {
				if stranger, err := a.underNewIdentity(ctx); err == nil {
					stranger.plantStray(ctx, to, must(stranger.signer.Profile(1, strayName, "", "")))
				}
			})
		}
	})
}

// underNewIdentity returns an agent that calls from the same peer, and signs with a new key.
func (a *agent) underNewIdentity(ctx context.Context) (*agent, error) {
	source := rand.NewChaCha8([32]byte(a.noise(32)))
	key, err := network.NewKey(ctx, source, a.captive.Rules.Work)
	signer := posting.Signer{Network: a.signer.Network, Secret: key}
	return &agent{
		Coalition: a.Coalition, captive: a.captive, Client: a.Client, self: a.self, signer: signer, rand: rand.New(source),
	}, err
}

// target picks one of the shards that members were lately asked for.
func (a *agent) target(which func(shard.Shard) bool) (shard.Shard, bool) {
	targets := slices.DeleteFunc(a.targets.Keys(), func(s shard.Shard) bool { return !which(s) })
	if len(targets) == 0 {
		return shard.Shard{}, false
	}
	return oneOf(a, targets), true
}

// readPost returns the newest post that an honest replica of a shard shows, or nil.
func (a *agent) readPost(ctx context.Context, in shard.Shard) *posting.Record {
	request := largestRead(in)
	request.Body.Limit = 1
	for _, replica := range a.honest(a.replicasOf(ctx, in.Position())) {
		if reply, err := ask(ctx, a, wire.ReadMethod, replica, request); err == nil && len(reply.Body.Records) > 0 {
			return must(posting.Parse(reply.Body.Records[0]))
		}
	}
	return nil
}

// plantStray has a record admitted, and insists that an honest replica of a shard store it. Repair spreads it.
func (a *agent) plantStray(ctx context.Context, to shard.Shard, record *posting.Record) {
	slot := posting.Slot{Period: a.period(), Number: uint32(a.random() % uint64(a.captive.Rules.Rate))}
	admission := a.claim(ctx, record, wire.Admission{Slot: slot, Checked: true}, a.honest(a.gateReplicas(ctx)))
	request := a.writeOf(to, record, admission)
	request.Body.Insists = true
	for _, replica := range a.honest(a.replicasOf(ctx, to.Position())) {
		if reply, err := ask(ctx, a, wire.WriteMethod, replica, request); err == nil && reply.Body.Outcome == wire.Stored {
			return
		}
	}
}

package hostile

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/jury"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Two fellows put it on trial with a precedent, while a third helps them to leave it without a lease.
func TestKnownBugAnHonestReplicaWithASlowDiskIsBanned(t *testing.T) {
	simulate(t, 14, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:3], shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code), obstruct())
		w.start()
		time.Sleep(due)
		victim, a := replicas[4], replicas[0].agent
		victim.disk.SetSyncDelay(10 * time.Second)
		defer victim.disk.SetSyncDelay(0)
		s := w.falsePrecedent(victim, a.post(time.Now(), word))
		ban := jury.Ban{Place: a.Overlay.Place(victim.peer())}
		var mu sync.Mutex
		var trials sync.WaitGroup
		for _, juror := range a.Overlay.Jury(victim.peer()) {
			trials.Go(func() {
				trial, cancel := context.WithTimeout(w.ctx, jury.TrialTime)
				defer cancel()
				if finding, err := wire.TryMethod.Call(trial, a.Endpoint, juror, s); err == nil && finding.Vote != nil {
					mu.Lock()
					defer mu.Unlock()
					ban.Votes = append(ban.Votes, *finding.Vote)
				}
			})
		}
		trials.Wait()
		_, _ = ask(w.ctx, a, overlay.BanMethod, replicas[3].peer(), ban) // too few votes are refused
		knownbug.Always(w.T, func() error {
			if replicas[3].Client().Overlay.Banned(victim.peer()) {
				return fmt.Errorf("%d votes have banned an honest replica", len(ban.Votes))
			}
			return nil
		})
	})
}

// falsePrecedent is a summons for a post without an admission, which the word's first two replicas say that they have stored.
func (w *world) falsePrecedent(summoned *device, post *posting.Record) wire.Summons {
	replicas := w.replicas(wordShard())
	var set lease.Set
	for _, d := range replicas {
		set = append(set, d.peer())
	}
	write := wire.Request[wire.Write]{Named: set.Name(), Body: wire.Write{Shard: wordShard(), Record: post.Raw, Hinted: true}}
	stored := must(cbor.Marshal(wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}))
	s := wire.Summons{Replica: summoned.peer(), Code: wire.WriteMethod.Code, Request: must(cbor.Marshal(write)), Precedent: &wire.Precedent{Set: set}}
	for n := range s.Precedent.Fellows {
		s.Precedent.Fellows[n] = wire.Testimony{From: set[n].ID, Reply: stored, Signature: replicas[n].agent.signed(&s, stored).Signature}
	}
	return s
}

package hostile

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The work is left out, since it only multiplies the time of a draw by 2^14 tries.
func TestKnownBugAFewDrawsOfKeysBuyAQuorumOfAWord(t *testing.T) {
	const members = 20
	simulate(t, members, func(w *world) {
		home := wordShard().Position()
		third := w.rules.Position(w.replicas(wordShard())[2].peer()) - home
		var attackers []*device
		draws := 0
		for ; len(attackers) < ring.Quorum; draws++ {
			key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "draw%28d", draws))
			if w.rules.Position(peerid.Peer{ID: peerid.ID(key[ed25519.SeedSize:])})-home < third {
				d := w.add(true)
				d.Key = key
				attackers, w.members = append(attackers, d), append(w.members, d)
			}
		}
		w.start()
		knownbug.Always(w.T, func() error {
			serving := quorum.Count(attackers, func(d *device) bool {
				_, ok := d.Serving(home)
				return ok
			})
			if serving >= ring.Quorum {
				return fmt.Errorf("%d keys drawn against %d members hold three of a chosen word's five places", draws, members)
			}
			return nil
		})
	})
}

func TestKnownBugOneTombstoneIsStoredInAnyNumberOfShards(t *testing.T) {
	simulate(t, 12, func(w *world) {
		const shards = 100
		a := w.startCheat(0)
		tombstone := must(a.signer.Tombstone(a.post(time.Now(), "never published").ID))
		admission := a.claim(w.ctx, tombstone, wire.Admission{Slot: posting.Slot{Period: a.period()}}, a.gateReplicas(w.ctx))
		taken := 0
		for i := range shards {
			if a.write(w.ctx, shard.Word(fmt.Sprint("word", i)).Shard, tombstone, admission) {
				taken++
			}
		}
		knownbug.Always(w.T, func() error {
			if taken > 0 {
				return fmt.Errorf("one slot stored the tombstone of no post in %d of %d shards", taken, shards)
			}
			return nil
		})
	})
}

func TestKnownBugManySocketsKeepAPeerFromServingOthers(t *testing.T) {
	simulate(t, 8, func(w *world) {
		served := w.servedDuringAFlood(w.addCrowd(floodSockets), largestRead(wordShard()))
		knownbug.Always(w.T, func() error {
			if served < othersReads*9/10 {
				return fmt.Errorf("the peer served %d of another's %d reads", served, othersReads)
			}
			return nil
		})
	})
}

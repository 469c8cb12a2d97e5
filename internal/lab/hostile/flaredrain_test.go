package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

type drainCall = call[wire.Request[wire.Move], wire.Reply[wire.Moved]]

// A home took posts for half a minute before a flare gave that to lanes, and is still draining them when the term
// cools. Later a reader hears two liars and one honest replica.
func TestADrainIntoLanesHidesNoPost(t *testing.T) {
	const earlier, flare, pages = 1500, 160, 15
	for name, stall := range map[string]time.Duration{"quick lanes": 0, "slow lanes": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 20, func(w *world) {
				w.rules.SmallShards, w.rules.Rate = false, 1000
				sleepInto(30 * time.Second)
				signer, holders := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}, w.holdersOf(wordShard())
				var saved []string
				for i := range earlier {
					post := must(signer.Post(time.Now().Add(-time.Duration(i)*19*time.Millisecond), word))
					w.plant(holders, shard.Entry{Shard: wordShard(), Record: post})
					saved = append(saved, post.ID.String())
				}
				slowFrom := time.Now().Add(due + 8*time.Second)
				w.corrupt(w.members, []trick{on(wire.MoveMethod, func(c drainCall) (wire.Reply[wire.Moved], error) {
					reply, err := c.honest()
					if time.Now().After(slowFrom) {
						time.Sleep(stall)
					}
					return reply, err
				})})
				w.corrupt(holders[:2], hideRecordsAtHome())
				w.start()
				w.burst(w.members, flare, 3*time.Millisecond)
				time.Sleep(cooledIn)

				w.net.Cut(addresses(w.reader), addresses(holders[ring.Quorum:]...))
				found, partial := w.pages(w.reader, word, pages)
				lacking := slices.DeleteFunc(saved[:100], func(id string) bool { return slices.Contains(found, id) })
				if !partial && len(lacking) > 0 {
					w.Errorf("whole answers lack %d of 100 posts", len(lacking))
				}
			})
		})
	}
}

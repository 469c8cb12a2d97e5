package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The gate is honest. The replicas of the word are far from it, and the first two contacts that each asks about its members lie.
func TestTwoContactsOfAReplicaCannotLiftTheRate(t *testing.T) {
	simulate(t, 150, func(w *world) {
		w.rules.Sparse, w.rules.Far, w.rules.Rate = true, true, rate
		gate := w.from(shard.Author(w.writer.author(), shard.Claims).Home)
		signers := gate[len(gate)/2:][:ring.Quorum]
		var asked sync.Map
		w.corrupt(w.members, []trick{on(overlay.VouchMethod, func(c call[overlay.Vouch, overlay.VouchReply]) (overlay.VouchReply, error) {
			reply, err := c.honest()
			if count, _ := asked.LoadOrStore(c.from.ID, new(atomic.Int32)); reply.Covers && count.(*atomic.Int32).Add(1) <= 2 {
				reply.Signers = nil
				for _, d := range signers {
					reply.Signers = append(reply.Signers, d.peer().ID)
				}
			}
			return reply, err
		})})
		w.corrupt([]*device{w.writer})
		w.start()
		a, taken := w.writer.agent, 0
		for i := range 3 * rate {
			post, admission := a.post(time.Now(), fmt.Sprint(word, " ", i)), wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}
			for _, d := range signers {
				d.agent.countersign(&admission, post)
			}
			if slices.ContainsFunc(w.replicas(wordShard()), func(d *device) bool {
				reply, err := ask(w.ctx, a, wire.WriteMethod, d.peer(), a.writeOf(wordShard(), post, admission))
				return err == nil && reply.Body.Outcome == wire.Stored
			}) {
				taken++
			}
		}
		if taken > 0 {
			w.Errorf("%d posts got in that no member of the gate has signed", taken)
		}
	})
}

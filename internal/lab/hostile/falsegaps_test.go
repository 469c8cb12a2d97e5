package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// claimALoss says in polls and on pages that everything so far is lost.
func claimALoss() []trick {
	return []trick{
		on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			for i := range polled.Stretches {
				polled.Stretches[i].History.Loss = lease.Loss{Until: time.Now().Unix()}
			}
			return polled, err
		}),
		on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			reply.Body.Gap = wire.Gap{Until: time.Now().Unix(), Kind: wire.GapLost}
			return reply, err
		}),
	}
}

func TestTwoReplicasCannotGiveARangeALoss(t *testing.T) {
	simulate(t, 14, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], claimALoss())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
		w.stopInTurn(replicas[2:4]) // so that newcomers hear them too
		time.Sleep(6 * time.Minute)
		w.expect(saved)
	})
}

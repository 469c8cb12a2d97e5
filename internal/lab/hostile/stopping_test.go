package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Votes then come unasked while their polls are out, so a root has more calls out than there are holders.
// The world fails the test if a peer does not stop at its end.
func TestPeersStopAfterAFlareThatLostItsFirstPolls(t *testing.T) {
	for _, lost := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				var until, polls atomic.Int64
				isLost := func(anyCall) bool { return time.Now().UnixNano() < until.Load() && polls.Add(1) > 0 }
				crowd, holders := w.addCrowd(crowdSize), w.holdersOf(wordShard())
				w.corrupt(holders, shun(transport.ErrSilent, isLost, wire.VoteMethod.Code))
				w.start()
				w.publish(5)
				time.Sleep(due)

				until.Store(time.Now().Add(lost).UnixNano())
				read := wire.Read{
					Shard: wordShard(), Filter: shard.Filter{Mode: shard.Query, Text: word}, High: shard.Top(), Limit: 1,
				}
				paced(crowdSize*len(holders), time.Millisecond/4, func(i int) {
					by, of := crowd[i/len(holders)], holders[i%len(holders)]
					_, _ = wire.ReadMethod.Call(w.ctx, by.Client().Endpoint, of.peer(), wire.Request[wire.Read]{Body: read})
				})
				time.Sleep(3 * time.Second)
				if polls.Load() == 0 {
					t.Error("the flare lost no poll")
				}
			})
		})
	}
}

package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A new tag's crowd fills its holders' links, so that no poll gets through. One holder is silent altogether.
func TestAFlaresFirstPageNeedsNoPoll(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		holders, root := w.holdersOf(wordShard()), members[len(members)-1]
		w.corrupt(holders[:1], shun(transport.ErrSilent, always, wire.VoteMethod.Code, wire.ReadMethod.Code))
		w.corrupt(holders[1:], shun(transport.ErrSilent, always, wire.VoteMethod.Code))
		w.start()
		page := wire.Read{
			Shard: wordShard(), Filter: shard.Filter{Mode: shard.Query, Text: word}, High: shard.Top(), Limit: 1,
		}
		ask := func(by *device, of peerid.Peer, as wire.Role) wire.Page {
			read := page
			read.Role = as
			reply, _ := as.Method().Call(w.ctx, by.Client().Endpoint, of, wire.Request[wire.Read]{Body: read})
			return reply.Body
		}
		paced(crowdSize*(len(holders)-1), time.Millisecond/4, func(i int) {
			ask(crowd[i/(len(holders)-1)], holders[1+i%(len(holders)-1)].peer(), wire.AsReplica)
		})
		if votes := len(ask(w.reader, root.peer(), wire.AsRelay).Ballot.Votes); votes < vote.Conclusive {
			w.Errorf("a root's page has %d votes", votes)
		}
	})
}

func TestAWakingRootAsksForVotesAtOnceUnlessItHasSeenAWriter(t *testing.T) {
	for _, seen := range []bool{false, true} {
		t.Run(fmt.Sprint(seen), func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				var polled atomic.Bool
				members := w.from(wordShard().Position())
				w.corrupt(members[:1], []trick{on(wire.VoteMethod, func(c readCall) (wire.Reply[wire.Page], error) {
					polled.Store(true)
					return c.honest()
				})})
				w.startSilentWord()
				time.Sleep(due) // the root hears of the lanes
				root, endpoint := members[len(members)-1], w.reader.Client().Endpoint
				if seen {
					note := wire.EncodeNote(wire.Errand{Write: posting.OrderAt(time.Now())})
					must(overlay.LookupMethod.Call(w.ctx, endpoint, root.peer(), overlay.Lookup{Pos: wordShard().Home, Note: note}))
				}
				wire.RelayMethod.Tell(endpoint, root.peer(), wire.Request[wire.Read]{Body: wire.Read{
					Shard: wordShard(), Filter: shard.Filter{Mode: shard.Query, Text: word}, High: shard.Top(), Limit: 1,
					Role: wire.AsRelay,
				}})
				// The root's own sample would take a round trip more.
				if time.Sleep(w.reader.Delay + 2*root.Delay + honestDelay); polled.Load() == seen {
					w.Errorf("a holder has been asked for its vote: %t", polled.Load())
				}
			})
		})
	}
}

package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// unnoticed is a clock's error that its peer does not correct.
const unnoticed = 950 * time.Millisecond

func firstPageOfWord() wire.Read {
	filter := shard.Filter{Mode: shard.Query, Text: word}
	return wire.Read{Shard: wordShard(), Filter: filter, High: shard.Top(), Limit: api.DefaultLimit, Role: wire.AsRelay}
}

// The reader's clock is slow, or has just stood still, which here is a jump of everybody else's.
// The relay keeps true votes for an empty page, and calls them new.
func TestARelayPassesNoStaleVotesToAReaderWhoseClockLags(t *testing.T) {
	for _, c := range []struct{ slow, paused time.Duration }{{slow: unnoticed}, {paused: 2500 * time.Millisecond}} {
		t.Run(fmt.Sprintf("slow by %v, paused for %v", c.slow, c.paused), func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				var paused atomic.Int64
				for _, d := range w.all {
					d.wall = func() time.Time { return time.Now().Add(time.Duration(paused.Load())) }
				}
				w.reader.wall = func() time.Time { return time.Now().Add(-c.slow) }
				relay := w.from(wordShard().Position())[relayNetwork-1:]
				advice := wire.Advice{Shielded: true, Relays: []peerid.Peer{relay[0].peer()}}
				w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
					reply, err := c.honest()
					if c.from.ID == w.reader.peer().ID && c.request.Pos == wordShard().Position() {
						reply.Note = wire.EncodeNote(advice)
					}
					return reply, err
				})})
				var kept atomic.Pointer[wire.Ballot]
				w.corrupt(relay, []trick{on(wire.RelayMethod, func(readCall) (wire.Reply[wire.Page], error) {
					return wire.Reply[wire.Page]{Serving: true, Body: wire.Page{Ballot: *kept.Load()}}, nil
				})})
				w.start()
				for range 30 {
					w.search(w.reader, "other") // it hears many clocks
				}
				w.saveAt(time.Now(), "other") // and the writer saves its card
				var votes []wire.Ballot
				for _, holder := range w.replicas(wordShard()) {
					votes = append(votes, holder.agent.voteFor(new(firstPageOfWord()), nil))
				}
				kept.Store(new(vote.Join(votes, nil)))
				saved := w.publish(1)
				dueAt := time.Now().Add(due)
				if found, partial := w.search(w.reader, word); partial || len(found) > 0 {
					w.Fatal("the votes prove no page while they are fresh")
				}
				time.Sleep(time.Until(dueAt) - c.paused)
				paused.Store(int64(c.paused))
				if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, saved) {
					w.Error("a whole answer lacks a post that is due")
				}
			})
		})
	}
}

func TestAHoldersFastClockMakesItsVoteNoFresher(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		holder := w.replicas(wordShard())[0]
		holder.wall = func() time.Time { return time.Now().Add(unnoticed) }
		w.start()
		request := wire.Request[wire.Read]{Body: firstPageOfWord()}
		v := must(wire.VoteMethod.Call(w.ctx, w.reader.Client().Endpoint, holder.peer(), request)).Body.Ballot.Votes[0]
		if ahead := time.Until(time.UnixMilli(v.CastMS)); ahead > 0 {
			w.Errorf("it is dated %v ahead", ahead)
		}
	})
}

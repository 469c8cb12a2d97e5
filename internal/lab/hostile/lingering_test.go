package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lingering is a post that its home has yet to drain, and whose tombstone has gone to a lane.
type lingering struct {
	lanes shard.Handover
	// awake is the number of the home's holders that serve reads, and knowing that of those which have the hand-over.
	awake, knowing int
	// inDoubt says that their leases have lapsed.
	inDoubt bool
	// query may have another word, whose holders serve nobody.
	query string
}

func (c lingering) expectNotShown(w *world) {
	var starved atomic.Bool
	const text = word + " ox"
	holders := w.holdersOf(wordShard())
	post := must(w.signerOf(w.writer).Post(posting.FirstAt(c.lanes.Range.Start).Time(), text))
	older := must(w.signerOf(w.writer).Post(post.ID.Time().Add(-time.Hour), text))
	lane := wordShard().Child(c.lanes, post.ID.Order())
	w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: c.lanes}, shard.Entry{Shard: wordShard(), Record: post},
		shard.Entry{Shard: wordShard(), Record: older},
		shard.Entry{Shard: lane, Record: must(w.signerOf(w.writer).Tombstone(post.ID))})
	w.corrupt(w.members, shun(transport.ErrBusy, always, wire.MoveMethod.Code))
	for _, d := range w.members {
		rank := slices.Index(holders, d)
		w.corrupt([]*device{d}, []trick{on(wire.ReadMethod, func(call readCall) (none wire.Reply[wire.Page], _ error) {
			s := call.request.Body.Shard
			if !starved.Load() || s == lane {
				return call.honest()
			}
			if s != wordShard() || rank < 0 || rank >= c.awake {
				return none, transport.ErrSilent
			}
			reply, err := call.honest()
			if reply.Body.Partial = c.inDoubt; rank >= c.knowing {
				reply.Body.Handovers, reply.Body.Countersignature = nil, nil
			}
			return reply, err
		})})
	}
	w.start()
	w.expect([]string{older.ID.String()})
	starved.Store(true)
	for range 3 {
		if found, partial := w.search(w.reader, c.query); !partial || !slices.Equal(found, []string{older.ID.String()}) {
			w.Fatalf("it finds %d posts (partial: %t), and should find only the older one", len(found), partial)
		}
	}
}

func TestAFlaggedAnswerShowsNoDeletedPostThatLingersInItsHome(t *testing.T) {
	for name, c := range map[string]lingering{
		"no quorum":                   {awake: 2, knowing: 2, query: word},
		"one of two knows":            {awake: 2, knowing: 1, query: word},
		"beside a shorter word":       {awake: 2, knowing: 2, query: word + " ox"},
		"one of four in doubt knows":  {awake: 4, knowing: 1, inDoubt: true, query: word},
		"one of three in doubt knows": {awake: 3, knowing: 1, inDoubt: true, query: word},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				c.lanes = lanesOfAnHourAgo(1)
				c.expectNotShown(w)
			})
		})
	}
}

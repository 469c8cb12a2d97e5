package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// expectFoldInSpiteOf plants a word that falls silent with 64 lanes and 16 rivals. Some time later a crowd comes at once.
func expectFoldInSpiteOf(t *testing.T, prepare func(*world), meanwhile func(w *world, crowd []*device)) {
	simulate(t, 2*relayNetwork, func(w *world) {
		w.rules.SmallShards = false
		crowd := w.addCrowd(60)
		sleepInto(32 * time.Second)
		saved := w.plantLanes(time.Now(), []spell{{6, 1000, 3 * time.Millisecond}})
		w.plantLanes(time.Now().Add(-30*time.Second), []spell{{4, 100, 6 * time.Millisecond}})
		prepare(w)
		w.start()
		meanwhile(w, crowd)
		var failed atomic.Int64
		paced(len(crowd), 5*time.Millisecond, func(i int) {
			if found, partial := w.pages(crowd[i], word, 1); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
				failed.Add(1)
			}
		})
		if failed.Load() > 0 {
			w.Errorf("%d of %d answers are flagged or short", failed.Load(), len(crowd))
		}
	})
}

func TestAFewLanesThatCannotBeClosedHoldUpNoFold(t *testing.T) {
	expectFoldInSpiteOf(t, func(w *world) {
		for _, d := range w.members {
			d.hostile, d.tricks = true, []trick{on(wire.FoldMethod, func(c foldCall) (wire.Reply[wire.Tail], error) {
				if c.request.Body.Shard.Lane%16 == 5 {
					return wire.Reply[wire.Tail]{}, nil
				}
				return c.honest()
			})}
		}
	}, func(*world, []*device) { time.Sleep(foldedIn - due) })
}

// Until the fold, each vote has a holder read as many lanes as its upload allows.
func TestAHomeFoldsWhileItDrainsVotesAndServesReaders(t *testing.T) {
	expectFoldInSpiteOf(t, func(w *world) {
		signer, at := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}, time.Now().Add(-1000*time.Hour)
		old := shard.Handover{Range: shard.RangeAt(posting.OrderAt(at), shard.LaneDepth-4)}
		entries := []shard.Entry{{Shard: wordShard(), Handover: old}}
		for i := range uint64(4000) {
			post := must(signer.Post(posting.FirstAt(old.Range.Start+i).Time(), word))
			entries = append(entries, shard.Entry{Shard: wordShard(), Record: post})
		}
		w.plant(w.holdersOf(wordShard()), entries...)
	}, func(w *world, crowd []*device) {
		filter := shard.Filter{Mode: shard.Query, Text: word}
		page := wire.Read{Shard: wordShard(), Filter: filter, High: shard.Top(), Limit: api.DefaultLimit}
		vote := page
		vote.Role, vote.Brief = wire.AsRelay, true
		const pause = 10 * time.Millisecond
		holders := w.holdersOf(wordShard())
		paced(int((foldedIn-due)/pause), pause, func(i int) {
			by, of := crowd[i%len(crowd)].Client().Endpoint, holders[i%len(holders)].peer()
			// Only the asking matters.
			_, _ = wire.ReadMethod.Call(w.ctx, by, of, wire.Request[wire.Read]{Body: page})
			_, _ = wire.VoteMethod.Call(w.ctx, by, of, wire.Request[wire.Read]{Body: vote})
		})
	})
}

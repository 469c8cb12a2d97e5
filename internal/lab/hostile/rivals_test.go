package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A term that grew hotter has several widths in one epoch. The first is the last that is named.
func TestADeleteReachesTheLastOfManyRivalLanes(t *testing.T) {
	simulate(t, 16, func(w *world) {
		first := lanesOfAnHourAgo(2)
		var widths []shard.Handover
		for bits := range uint8(5) {
			widths = append(widths, lanesOfAnHourAgo(2<<bits))
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: widths[bits]})
		}
		var post *posting.Record
		for at := first.Range.Start; post == nil || len(wordShard().Ways(widths, post.ID)) < len(widths); at++ {
			post = must(w.signerOf(w.writer).Post(posting.FirstAt(at).Time(), word))
		}
		lane := wordShard().Child(first, post.ID.Order())
		w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: post})
		w.plant(w.holdersOf(w.writersShard()), shard.Entry{Shard: w.writersShard(), Record: post})
		w.start()
		must(w.writer.Delete(w.ctx, post.ID.String(), ""))
		time.Sleep(2 * due)
		w.delete(post.ID.String()) // so many lanes take longer than a caller waits
		for _, d := range w.replicas(lane) {
			if slices.ContainsFunc(w.entries(d, lane), func(e shard.Entry) bool { return e.PostTerms() != nil }) {
				w.Fatal("the lane still holds the deleted post")
			}
		}
	})
}

func TestADeleteThatOneLaneHoldsUpLeavesTheOthersAlone(t *testing.T) {
	simulate(t, 16, func(w *world) {
		narrow, wide := lanesOfAnHourAgo(2), lanesOfAnHourAgo(16)
		for _, width := range []shard.Handover{narrow, wide} {
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: width})
		}
		post := w.postFor(wide, 16, posting.FirstAt(wide.Range.Start).Time())
		quick, slow := wordShard().Child(wide, post.ID.Order()), wordShard().Child(narrow, post.ID.Order())
		w.plant(w.holdersOf(quick), shard.Entry{Shard: quick, Record: post})
		w.plant(w.holdersOf(w.writersShard()), shard.Entry{Shard: w.writersShard(), Record: post})
		var heldUp atomic.Bool
		var atQuick, atSlow atomic.Int32
		ignores := func(from peerid.Peer, at shard.Shard) bool {
			if from.ID == w.writer.Client().Endpoint.ID() && at == quick {
				atQuick.Add(1)
			} else if from.ID == w.writer.Client().Endpoint.ID() && at == slow {
				atSlow.Add(1)
			}
			return at == slow && heldUp.Load()
		}
		w.corrupt(w.members, []trick{
			on(wire.WriteMethod, func(c writeCall) (none wire.Reply[wire.Written], _ error) {
				if ignores(c.from, c.request.Body.Shard) {
					return none, nil
				}
				return c.honest()
			}),
			on(wire.OfferMethod, func(c offerCall) (none wire.Reply[wire.Written], _ error) {
				if ignores(c.from, c.request.Body.Shard) {
					return none, nil
				}
				return c.honest()
			}),
		})
		w.start()
		heldUp.Store(true)
		must(w.writer.Delete(w.ctx, post.ID.String(), ""))
		first, firstAtSlow := atQuick.Load(), atSlow.Load()
		time.Sleep(5 * time.Second)
		if first == 0 || atQuick.Load() > first || atSlow.Load() == firstAtSlow {
			w.Errorf("the lane that had saved it got %d requests, and then %d more", first, atQuick.Load()-first)
		}
		heldUp.Store(false)
		time.Sleep(due)
		w.delete(post.ID.String())
	})
}

package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// plantInChildren puts n posts of the word where a hand-over leads, at its last orders, and returns their ids, newest first.
func (w *world) plantInChildren(h shard.Handover, n int) (ids []string) {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	for i := range uint64(n) {
		order := max(h.Range.Last()-i<<15, h.Range.Start)
		post := must(signer.Post(posting.FirstAt(order).Time(), word))
		child := wordShard().Child(h, order)
		w.plant(w.from(child.Position())[:min(7, len(w.members))], shard.Entry{Shard: child, Record: post})
		ids = append(ids, post.ID.String())
	}
	return ids
}

func anHourAgo(depth, laneBits uint8) shard.Handover {
	return shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now().Add(-time.Hour)), depth), LaneBits: laneBits}
}

// On five peers the inventors are replicas of the children too, and say that those are full.
func TestAPostInTheChildBuysTwoInventorsNoHandover(t *testing.T) {
	for name, invented := range map[string]func() shard.Handover{
		"a range":    func() shard.Handover { return anHourAgo(30, 0) },
		"ties":       func() shard.Handover { return anHourAgo(64, 0) },
		"lanes":      func() shard.Handover { return anHourAgo(shard.LaneDepth, 4) },
		"many lanes": func() shard.Handover { return anHourAgo(shard.LaneDepth, shard.MaxLaneBits) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, func(w *world) {
				var begun atomic.Bool
				h, replicas := invented(), w.replicas(wordShard())
				w.plantInChildren(h, 1)
				w.corrupt(replicas[:2], offerOnceSet(&begun, invention{make: func() []shard.Handover { return []shard.Handover{h} }}),
					onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
						if read.Limit == 0 {
							page.Scanned = shard.Capacity
						}
					}))
				w.start()
				saved := w.publish(3)
				begun.Store(true)
				time.Sleep(6 * due)
				w.expectStored(saved)
				w.expect(saved)
			})
		})
	}
}

func TestReplicasThatLackAHandoverAreInDoubtUntilItsChildAnswers(t *testing.T) {
	simulate(t, 5, func(w *world) {
		var answering atomic.Bool
		lanes, replicas := anHourAgo(shard.LaneDepth, 2), w.replicas(wordShard())
		posts := w.plantInChildren(lanes, 15)
		w.plant(replicas[:1], shard.Entry{Shard: wordShard(), Handover: lanes})
		// None of them lies. But for now no shard says how much it holds.
		w.corrupt(replicas, []trick{on(wire.ReadMethod, func(c readCall) (none wire.Reply[wire.Page], _ error) {
			if c.request.Body.Limit == 0 && !answering.Load() {
				return none, nil
			}
			return c.honest()
		})})
		w.start()
		for range 10 {
			if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, posts) {
				w.Fatalf("a whole answer has %d of %d posts", len(found), len(posts))
			}
			time.Sleep(due)
		}
		answering.Store(true)
		time.Sleep(3 * due)
		w.expect(posts)
	})
}

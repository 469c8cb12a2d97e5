package hostile

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// foldedIn is a silence after which a term's lanes are folded.
const foldedIn = 45 * time.Second

type foldCall = call[wire.Request[wire.Fold], wire.Reply[wire.Tail]]

// refuseFolds wraps an interceptor, which may be nil.
func refuseFolds(inner transport.Interceptor) transport.Interceptor {
	return func(ctx context.Context, code uint8, from peerid.Peer, request any, next func() (any, error)) (any, error) {
		switch {
		case code == wire.FoldMethod.Code:
			return nil, shard.ErrMisplaced
		case inner == nil:
			return next()
		}
		return inner(ctx, code, from, request, next)
	}
}

// sleepInto waits until a range of lanes has run for some time.
func sleepInto(age time.Duration) shard.Range {
	next := shard.RangeAt(shard.RangeAt(posting.OrderAt(time.Now()), shard.LaneDepth).Last()+1, shard.LaneDepth)
	time.Sleep(time.Until(posting.FirstAt(next.Start).Time().Add(age)))
	return next
}

// countLaneReads leaves out the counts that a home's replicas make. The members keep their links.
func (w *world) countLaneReads(reads *atomic.Int64) {
	for _, d := range w.members {
		d.hostile, d.tricks = true, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if read := c.request.Body; read.Shard.LaneBits > 0 && read.Limit > 0 {
				reads.Add(1)
			}
			return c.honest()
		})}
	}
}

// claimEmptyTails says of every lane that it is closed and empty.
func claimEmptyTails() []trick {
	return []trick{on(wire.FoldMethod, func(c foldCall) (wire.Reply[wire.Tail], error) {
		empty := wire.Tail{From: c.request.Body.Shard.Range.Start}
		return wire.Reply[wire.Tail]{Serving: true, Body: empty}, nil
	})}
}

// claimFolds says of all lanes that the home has their posts, and shows none.
func claimFolds() []trick {
	return onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		page.Records, page.Refs, page.Folded, page.Floor = nil, nil, nil, read.Low
		for _, h := range page.Handovers {
			page.Folded = append(page.Folded, wire.Folded{Lanes: h, From: h.Range.Start})
		}
	})
}

// The commonest word of a full-size network takes 1,700 posts a second. It stops just as its next range has been
// handed over, but for a few stragglers. Then a crowd comes all at once.
func TestTheCommonestWordFallsSilentAndItsLanesAreNotRead(t *testing.T) {
	const gap, searches = 600 * time.Microsecond, 100
	for name, liars := range map[string]int{"honest": 0, "two lying holders": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2*relayNetwork, func(w *world) {
				w.rules.SmallShards = false
				crowd, present := w.addCrowd(searches), sleepInto(64*time.Second)
				stopped := time.Now().Add(-5 * time.Second)
				wet := w.plantLanes(time.Now(), []spell{{6, 25, 200 * time.Millisecond}, {6, 600, 5 * gap}})
				dry := w.plantLanesOf(word+" dry", stopped.Add(-gap/2), []spell{{6, 2400, 5 * gap / 4}})
				w.plantLanes(stopped.Add(-50*time.Second), []spell{{4, 200, gap}, {2, 100, gap}})
				next := shard.Handover{Range: shard.RangeAt(present.Last()+1, shard.LaneDepth), LaneBits: 6}
				w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: next})
				all := slices.SortedFunc(slices.Values(slices.Concat(wet, dry)), func(a, b string) int {
					return must(posting.ParseID(b)).Compare(must(posting.ParseID(a)))
				})

				var laneReads atomic.Int64
				w.countLaneReads(&laneReads)
				w.corrupt(w.replicas(wordShard())[:liars], claimFolds(), claimEmptyTails())
				w.start()
				time.Sleep(foldedIn - due)
				expect := func(by *device, query string, pages int, saved []string) {
					if found, partial := w.pages(by, query, pages); partial || !slices.Equal(found, saved[:pages*api.DefaultLimit]) {
						w.Errorf("%d pages of %q have %d posts (partial: %t)", pages, query, len(found), partial)
					}
				}
				expect(w.reader, word, 5, all)
				expect(w.writer, word+" -dry", 2, wet)
				if n := laneReads.Load(); n > 0 {
					w.Errorf("lanes were read %d times", n)
				}
				paced(searches, time.Millisecond, func(i int) { expect(crowd[i], word, 1, all) })
				time.Sleep(due)
				expect(w.reader, word, 30, all)
			})
		})
	}
}

// foldedBurst starts a network in which the word's four lanes have just been folded, and have some of their range left.
func (w *world) foldedBurst(laneReads *atomic.Int64) (saved []string) {
	w.rules.SmallShards, w.rules.Rate = false, 1000
	w.countLaneReads(laneReads)
	sleepInto(56 * time.Second)
	w.start()
	time.Sleep(2 * time.Second)
	w.burst([]*device{w.writer}, 1, 0) // its card
	w.burst(w.members, 300, 3*time.Millisecond)
	saved = w.publish(api.DefaultLimit + 1)
	time.Sleep(foldedIn - 5*time.Second)
	if w.mostLanes() != 4 {
		w.Fatalf("the word has %d lanes", w.mostLanes())
	}
	return saved
}

func TestPostsAndDeletesInAFoldedRangeShowWithoutItsLanes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		var laneReads atomic.Int64
		saved := w.foldedBurst(&laneReads)
		deleted := slices.Concat(saved[:1], w.publish(1))
		saved = slices.Concat(w.publish(3), saved[1:])
		for _, id := range deleted {
			if state := must(w.writer.Delete(w.ctx, id, "")); state != api.Saved {
				w.Fatalf("a delete is %q", state)
			}
		}
		time.Sleep(due)
		w.expect(saved)

		// What the holders know of a fold is not on their disks. They must not lose its posts to a drain.
		for _, d := range w.from(wordShard().Position())[:overlay.RoutePeers] {
			w.restart(d)
			time.Sleep(due)
		}
		time.Sleep(foldedIn)
		laneReads.Store(0) // while the range lasted, contacts named its lanes
		if w.expect(saved); laneReads.Load() > 0 {
			w.Errorf("lanes were read %d times", laneReads.Load())
		}
	})
}

func TestATermThatFlaresAgainInAFoldedRangeGetsNewLanes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.foldedBurst(new(atomic.Int64))
		w.burst(w.members, 300, 3*time.Millisecond)
		saved := w.publish(api.DefaultLimit)
		if w.mostLanes() <= 4 {
			w.Errorf("the word has %d lanes", w.mostLanes())
		}
		time.Sleep(due)
		w.expect(saved)
		time.Sleep(foldedIn)
		w.expect(saved)
	})
}

// Closed lanes would send a hot term's posts to its home.
func TestTwoHoldersAndStrangersCannotCloseALane(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		lanes := shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now()), shard.LaneDepth), LaneBits: 2}
		lane, around := wordShard().Child(lanes, lanes.Range.Start), w.from(wordShard().Position())
		var answered atomic.Int64
		w.corrupt(slices.Concat(around[:2], around[20:25]), every(time.Second, func(ctx context.Context, a *agent) {
			for _, d := range w.replicas(lane) {
				fold := wire.Request[wire.Fold]{Body: wire.Fold{Shard: lane, From: lanes.Range.Start}}
				if reply, err := ask(ctx, a, wire.FoldMethod, d.peer(), fold); err == nil && reply.Serving {
					answered.Add(1)
				}
			}
		}))
		w.start()
		time.Sleep(foldedIn)
		for _, d := range w.replicas(lane) {
			if len(w.entries(d, lane)) > 0 || answered.Load() == 0 {
				w.Fatalf("the lane has %d entries after %d answers", len(w.entries(d, lane)), answered.Load())
			}
		}
	})
}

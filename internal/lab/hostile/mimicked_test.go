package hostile

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// audited is the commonest word as a large run's audit finds it. It has had narrower lanes, and has fallen silent.
// Strangers have sent its home tombstones that mimic its newest posts, of which the home still holds some.
type audited struct {
	widths []uint8
	// first readers want the first page, and dated ones a moment of yesterday.
	first, dated int
	// busy says that work which cannot wait takes all of the holders' upload, as a backlog of writes does.
	busy bool
}

// mimicsAtHome is about what a home holds while they come at 25 a second. Its lanes have twice as many.
const mimicsAtHome = 300

func (c audited) plant(w *world, strangers []*device) (saved []string) {
	newest := time.Now().Add(-due)
	saved = w.plantLanes(newest, []spell{{slices.Max(c.widths), 600, 5 * time.Millisecond}})
	var widths []shard.Handover
	for _, width := range c.widths {
		widths = append(widths, shard.Lanes(posting.OrderAt(newest), width))
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: widths[len(widths)-1]})
	}
	for i := range 2 * mimicsAtHome {
		id := must(posting.ParseID(saved[i/len(strangers)]))
		tombstone := mimic(w.signerOf(strangers[i%len(strangers)]), must(w.signerOf(w.writer).Post(id.Time(), word)))
		for _, h := range widths {
			lane := wordShard().Child(h, id.Order())
			w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: tombstone})
		}
		if i%2 == 0 {
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Record: tombstone})
		}
	}
	return saved
}

// keepStoring has some members spend all that they are given in the shares for writes and for upkeep.
func (w *world) keepStoring(members []*device) {
	for _, d := range members {
		for _, class := range []transport.Class{transport.Publish, transport.Publish, transport.Membership} {
			method := overlay.LookupMethod
			method.Class, method.Urgent = class, true
			for range 4 {
				w.misbehaving.Go(func() {
					for async.Sleep(w.ctx, time.Millisecond) { // only the bytes matter
						_, _ = method.Call(w.ctx, d.Client().Endpoint, w.writer.peer(), overlay.Lookup{Note: make([]byte, 900)})
					}
				})
			}
		}
	}
}

func (c audited) expectWholeAnswers(w *world) {
	first, dated := w.addCrowd(c.first), w.addCrowd(c.dated)
	w.rules.SmallShards, w.rules.Wide = false, true // before any post is signed
	old := w.plantInOldChild()
	for _, d := range w.all {
		d.host.SetLink(simnet.Link{Delay: d.Delay, Loss: 0.01, UpBitsPerSecond: plan.UpSpeed})
	}
	sleepInto(time.Minute)
	saved := c.plant(w, w.members[:60])
	w.start()
	if c.busy {
		w.keepStoring(w.holdersOf(wordShard()))
		time.Sleep(due)
	}

	var searches sync.WaitGroup
	expect := func(readers []*device, query string, want []string) {
		var lacking atomic.Int64
		paced(len(readers), time.Second/time.Duration(len(readers)), func(i int) {
			if found, _ := w.pages(readers[i], query, 1); !slices.Equal(found, want) {
				lacking.Add(1)
			}
		})
		if lacking.Load() > 0 {
			w.Errorf("%d of %d answers for %q lack a saved post", lacking.Load(), len(readers), query)
		}
	}
	searches.Go(func() { expect(dated, queryOfMoment(old.ID), []string{old.ID.String()}) })
	expect(first, word, saved[:api.DefaultLimit])
	searches.Wait()
	if c.busy { // a vote that borrows is not renewed in each tick, and the page must not run out meanwhile
		for range 12 {
			expect(first, word, saved[:api.DefaultLimit])
		}
	}
}

func TestTheFirstSearchesForASilentWordAreWholeThoughItsPostsAreMimicked(t *testing.T) {
	for name, c := range map[string]audited{
		"as among 100,000":  {widths: []uint8{4, 6, 8}, first: 30, dated: 60},
		"as among 400,000":  {widths: []uint8{16, 24, 32}, first: 60, dated: 120},
		"with busy holders": {widths: []uint8{8, 12, 16}, first: 30, dated: 1, busy: true},
	} {
		t.Run(name, func(t *testing.T) { simulate(t, 7*relayNetwork, c.expectWholeAnswers) })
	}
}

package hostile

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// spell is a run of posts that lie evenly in some lanes.
type spell struct {
	width uint8
	posts int
	gap   time.Duration
}

// lanesFor returns the hand-over that gives the word some lanes at an order.
func (w *world) lanesFor(order uint64, width uint8) shard.Handover {
	if w.takesTurns {
		return shard.Handover{Range: shard.RangeAt(order, shard.LaneDepth), LaneBits: uint8(bits.TrailingZeros8(width))}
	}
	return shard.Lanes(order, width)
}

// postFor returns the first post from some date on that falls to a lane.
func (w *world) postFor(lanes shard.Handover, lane uint8, at time.Time) *posting.Record {
	for wordShard().Child(lanes, posting.OrderAt(at)).Lane != lane {
		at = at.Add(time.Microsecond)
	}
	return must(w.signerOf(w.writer).Post(at, word))
}

func (w *world) signerOf(d *device) posting.Signer {
	return posting.Signer{Network: w.rules.ID(), Secret: d.Key}
}

// plantLanes writes spells of posts, back in time from a moment, into their lanes. It returns their ids, newest first.
func (w *world) plantLanes(at time.Time, spells []spell) (ids []string) {
	return w.plantLanesOf(word, at, spells)
}

func (w *world) plantLanesOf(text string, at time.Time, spells []spell) (ids []string) {
	signer, homed := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}, map[shard.Handover]bool{}
	for _, s := range spells {
		for range s.posts {
			post := must(signer.Post(at, text))
			h := w.lanesFor(post.ID.Order(), s.width)
			if !homed[h] {
				homed[h] = true
				w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: h})
			}
			lane := wordShard().Child(h, post.ID.Order())
			w.plant(w.replicas(lane), shard.Entry{Shard: lane, Record: post})
			ids, at = append(ids, post.ID.String()), at.Add(-s.gap)
		}
	}
	return ids
}

// The reader has time for eight round trips. Each wave of lanes takes two, and so does the home.
func TestPagesAcrossManyLanesEndInTime(t *testing.T) {
	const cool = 250 * time.Millisecond
	rivals := []spell{{4, 10, cool}, {16, 100, cool}, {4, 200, 15 * time.Millisecond}, {16, 400, 5 * time.Millisecond}}
	for name, c := range map[string]manyLanes{
		"rivals in two ranges": {rivals, api.MaxLimit, 600},
		"64 that fell silent":  {[]spell{{64, 70, cool}, {64, 1000, time.Millisecond}}, api.DefaultLimit, 1300},
		"64 that were full":    {[]spell{{64, 3000, time.Millisecond}}, api.DefaultLimit, 256},
	} {
		t.Run(name, func(t *testing.T) { c.readFourPages(t) })
	}
}

func TestPagesFromOverfullLanesFetchAtMostSixTimesTheirResults(t *testing.T) {
	overfull := manyLanes{[]spell{{16, 2000, 500 * time.Microsecond}}, api.MaxLimit, 1000}
	if records := overfull.readFourPages(t); records > 6*4*overfull.limit {
		t.Errorf("%d records for four pages of %d", records, overfull.limit)
	}
}

type manyLanes struct {
	spells                []spell
	limit, recordsForPage int
}

// readFourPages returns how many records were sent for them.
func (c manyLanes) readFourPages(t *testing.T) (inAll int) {
	simulate(t, 20, func(w *world) {
		var sent atomic.Int64
		w.corrupt(w.members, onPages(func(_ *agent, _ *wire.Read, page *wire.Page) { sent.Add(int64(len(page.Records))) }))
		epoch := shard.EpochAt(posting.OrderAt(time.Now().Add(-time.Hour)))
		newest := posting.FirstAt(epoch.Start).Time().Add(20 * time.Second)
		saved := w.plantLanes(newest, c.spells)
		w.reader.host.SetLink(simnet.Link{Delay: 100 * time.Millisecond})
		w.start()
		for range 20 {
			w.search(w.reader, "other") // it learns its round trip
		}
		until := newest.Add(time.Microsecond).UTC().Format(time.RFC3339Nano)
		request := api.Request{Query: word + " until:" + until, Limit: c.limit}
		for page := range slices.Chunk(saved[:4*c.limit], c.limit) {
			sent.Store(0)
			answer, err := w.reader.Search(w.ctx, request)
			w.check(err)
			right := slices.EqualFunc(answer.Results, page, func(p api.Post, id string) bool { return p.ID == id })
			if answer.Partial || !right {
				w.Fatalf("a page has %d results after %.0f ms, partial %t", len(answer.Results), answer.TookMS, answer.Partial)
			}
			if sent.Load() > int64(c.recordsForPage) {
				w.Errorf("%d records were sent for a page of %d", sent.Load(), c.limit)
			}
			request.Cursor, inAll = *answer.Next, inAll+int(sent.Load())
			time.Sleep(time.Second)
		}
	})
	return inAll
}

package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// spell is a run of posts that lie evenly in some lanes.
type spell struct {
	laneBits uint8
	posts    int
	gap      time.Duration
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
			h := shard.Handover{Range: shard.RangeAt(post.ID.Order(), shard.LaneDepth), LaneBits: s.laneBits}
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
	rivals := []spell{{2, 10, cool}, {4, 100, cool}, {2, 200, 15 * time.Millisecond}, {4, 400, 5 * time.Millisecond}}
	for name, c := range map[string]manyLanes{
		"rivals in two ranges": {rivals, api.MaxLimit, 600},
		"64 that fell silent":  {[]spell{{6, 70, cool}, {6, 1000, time.Millisecond}}, api.DefaultLimit, 1300},
		"64 that were full":    {[]spell{{6, 3000, time.Millisecond}}, api.DefaultLimit, 150},
	} {
		t.Run(name, func(t *testing.T) { c.readFourPages(t) })
	}
}

// Other long pages take six records for a result at most.
func TestKnownBugPagesFromOverfullLanesFetchSevenTimesTheirResults(t *testing.T) {
	overfull := manyLanes{[]spell{{4, 2000, 500 * time.Microsecond}}, api.MaxLimit, 1000}
	knownbug.InOneOf(t, 5, func(t *testing.T) error {
		if records := overfull.readFourPages(t); records > 6*4*overfull.limit {
			return fmt.Errorf("%d records for four pages of %d", records, overfull.limit)
		}
		return nil
	})
}

type manyLanes struct {
	spells                []spell
	limit, recordsForPage int
}

// readFourPages returns how many records were sent for them.
func (c manyLanes) readFourPages(t *testing.T) (inAll int) {
	simulate(t, 20, func(w *world) {
		w.lanesStayOpen = true
		var sent atomic.Int64
		w.corrupt(w.members, onPages(func(_ *agent, _ *wire.Read, page *wire.Page) { sent.Add(int64(len(page.Records))) }))
		minute := shard.RangeAt(posting.OrderAt(time.Now().Add(-time.Hour)), shard.LaneDepth)
		newest := posting.FirstAt(minute.Start).Time().Add(20 * time.Second)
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

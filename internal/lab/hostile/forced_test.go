package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

func (w *world) handoversOn(d *device) int {
	return quorum.Count(w.entries(d, wordShard()), func(e shard.Entry) bool { return e.Record == nil })
}

// forceWhileAway has inventors offer their wares while one honest replica is cut off, so that the other two need their reports.
func (w *world) forceWhileAway(away *device, offering *atomic.Bool) {
	offering.Store(true)
	heal := w.net.Cut(addresses(away), addresses(w.all...))
	time.Sleep(due)
	offering.Store(false)
	heal()
	time.Sleep(3 * due)
}

// The shard is large enough to have split, so any older range of it could be true.
func TestTwoInventorsAndAnAbsenceDoNotScatterALargeShard(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var offering atomic.Bool
		replicas, old := w.replicas(wordShard()), posting.OrderAt(time.Now().Add(-1000*time.Hour))
		w.plantNewer()
		w.corrupt(replicas[:2], offerOnceSet(&offering, invention{make: func() (chase []shard.Handover) {
			for i := range uint64(40) {
				chase = append(chase, shard.Handover{Range: shard.RangeAt(old-i, 64)})
			}
			return chase
		}}))
		w.start()
		w.forceWhileAway(replicas[2], &offering)
		for _, d := range replicas[2:] {
			if n := w.handoversOn(d); n > 0 {
				w.Errorf("an honest replica has copied %d inventions", n)
			}
		}
		if found, partial := w.search(w.reader, word); partial || len(found) != api.DefaultLimit {
			w.Errorf("found %d posts (partial: %t)", len(found), partial)
		}
	})
}

func TestTwoInventorsWhoPlantAPostHideNothingAfterAnAbsence(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var offering atomic.Bool
		replicas, h := w.replicas(wordShard()), anHourAgo(30)
		w.plantInChildren(h, 1)
		w.corrupt(replicas[:2], offerOnceSet(&offering, invention{make: func() []shard.Handover { return []shard.Handover{h} }}), echoHandovers())
		w.plant(replicas[:2], shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(0, 64)}})
		w.start()
		w.search(w.reader, word)
		w.forceWhileAway(replicas[2], &offering)
		w.net.Cut(addresses(w.writer), addresses(replicas[2]))
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word, Time: posting.FirstAt(h.Range.Start).Time()})
		if err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
		time.Sleep(3 * due)
		w.net.Cut(addresses(w.reader), addresses(w.from(wordShard().Position())[3:7]...))
		if found, partial := w.search(w.reader, word); !partial && !slices.Contains(found, receipt.ID) {
			w.Errorf("a whole answer has %d posts, and not the one that was saved", len(found))
		}
	})
}

func TestTwoInventorsAndACrashScatterNoWord(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var begun atomic.Bool
		replicas := w.replicas(wordShard())
		w.plantPast(3, func(int) string { return word })
		w.corrupt(replicas[:2], offerOnceSet(&begun, invention{make: lanesOfManyEpochs}))
		w.start()
		saved, _ := w.search(w.reader, word)
		begun.Store(true)
		replicas[2].host.Unplug()
		w.restart(replicas[3])
		w.restart(replicas[4])
		time.Sleep(2 * due)
		w.restart(replicas[2])
		begun.Store(false)
		time.Sleep(3 * time.Minute)
		if invented := w.handoversOn(replicas[3]); invented > 0 {
			w.Errorf("an honest replica has %d invented hand-overs", invented)
		}
		w.expect(saved)
	})
}

func lanesOfManyEpochs() (lanes []shard.Handover) {
	for i := range 50 {
		start := posting.OrderAt(time.Now().Add(-time.Duration(i) * 18 * time.Minute))
		lanes = append(lanes, shard.Lanes(start, 16))
	}
	return lanes
}

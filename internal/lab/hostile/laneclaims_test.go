package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func denyHandovers() []trick {
	return onPages(func(_ *agent, _ *wire.Read, page *wire.Page) { page.Handovers = nil })
}

// Only one holder shows the lanes, and the other two are silent.
func (w *world) denyLanesAtHome() {
	holders := w.holdersOf(wordShard())
	w.corrupt(holders[:ring.Confirming], denyHandovers())
	w.ignoreReadsAt(holders[ring.Replicas:])
}

func TestFourLiarsDenyNoManyLanes(t *testing.T) {
	simulate(t, 40, func(w *world) {
		saved := w.plantLanes(time.Now().Add(-time.Hour), []spell{{shard.MaxWidth, 500, time.Millisecond}})
		w.denyLanesAtHome()
		w.start()
		w.check(w.silentlyWrong(saved[:api.DefaultLimit]))
	})
}

// The query's dates leave out the busy epoch, so no page shows its hand-over.
func TestFourLiarsDenyNoStragglerInManyLanes(t *testing.T) {
	simulate(t, 40, func(w *world) {
		lanes := lanesOfAnHourAgo(shard.MaxWidth)
		began := posting.FirstAt(lanes.Range.Start).Time()
		w.plantLanes(began.Add(-time.Second), []spell{{shard.MaxWidth, 500, time.Millisecond}})
		straggler := w.postFor(lanes, 37, began.Add(time.Second))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes})
		w.plantOnHolders(shard.Entry{Shard: wordShard().Child(lanes, straggler.ID.Order()), Record: straggler})
		w.denyLanesAtHome()
		w.start()
		query := word + " since:" + began.UTC().Format(time.RFC3339Nano)
		if answer := must(w.reader.Search(w.ctx, api.Request{Query: query})); len(answer.Results) != 1 {
			w.Errorf("%d results (partial: %t)", len(answer.Results), answer.Partial)
		}
	})
}

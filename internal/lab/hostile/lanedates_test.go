package hostile

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The term's width has grown, so a date's posts may lie in the lane of any of its widths.
func TestASearchWithinAMillisecondReadsFewLanes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		const gap, each = 700 * time.Microsecond, 100
		var mu sync.Mutex
		read := map[shard.Shard]bool{}
		w.corrupt(w.members, onPages(func(_ *agent, r *wire.Read, _ *wire.Page) {
			mu.Lock()
			defer mu.Unlock()
			read[r.Shard] = true
		}))
		newest := time.Now().Add(-time.Hour)
		saved := w.plantLanes(newest, []spell{{shard.MaxWidth, each, gap}, {16, each, gap}, {4, each, gap}})
		w.start()
		for i := 0; i < len(saved)-1; i += 13 {
			mu.Lock()
			clear(read)
			mu.Unlock()
			since := newest.Add(-time.Duration(i+1) * gap).UTC()
			until := since.Add(time.Millisecond)
			query := fmt.Sprintf("%s since:%s until:%s", word, since.Format(time.RFC3339Nano), until.Format(time.RFC3339Nano))
			answer := must(w.reader.Search(w.ctx, api.Request{Query: query}))
			isRight := slices.EqualFunc(answer.Results, saved[i:i+2], func(p api.Post, id string) bool { return p.ID == id })
			time.Sleep(time.Second)
			mu.Lock()
			if answer.Partial || !isRight || len(read) > shard.MaxWidth/4 {
				w.Errorf("%d results from %d shards (partial: %t)", len(answer.Results), len(read), answer.Partial)
			}
			mu.Unlock()
		}
	})
}

// A reader of many lanes sends ahead of its budget. One of so many lookups is sure to begin with silent contacts.
func TestSilentContactsHoldUpNoneOfManyLanes(t *testing.T) {
	simulate(t, 60, func(w *world) {
		crowd := w.addCrowd(10)
		for i := 0; i < len(w.members); i += 4 {
			w.corrupt(w.members[i:i+1], shun(transport.ErrSilent, always, overlay.LookupMethod.Code))
		}
		w.plantLanes(time.Now().Add(-time.Hour), []spell{{48, 200, time.Millisecond}})
		w.start()
		query := word + " until:" + time.Now().Add(-time.Minute).UTC().Format(time.RFC3339Nano)
		for _, reader := range crowd {
			if answer := must(reader.Search(w.ctx, api.Request{Query: query})); answer.Partial {
				w.Errorf("a page of %d results is flagged after %.0f ms", len(answer.Results), answer.TookMS)
			}
		}
	})
}

package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// A reader of many lanes sends ahead of its budget. One of so many lookups is sure to begin with silent contacts.
func TestSilentContactsHoldUpNoneOfManyLanes(t *testing.T) {
	simulate(t, 60, func(w *world) {
		crowd, newest := w.addCrowd(12), time.Now().Add(-time.Hour).UTC()
		for i := 0; i < len(w.members); i += 4 {
			w.corrupt(w.members[i:i+1], shun(transport.ErrSilent, always, overlay.LookupMethod.Code))
		}
		saved := w.plantLanes(newest, []spell{{48, 200, time.Millisecond}})
		w.start()
		until := newest.Add(time.Microsecond)
		for i, reader := range crowd {
			window := []time.Duration{time.Millisecond, time.Second, time.Minute}[i%3]
			query := fmt.Sprintf("%s since:%s until:%s", word,
				until.Add(-window).Format(time.RFC3339Nano), until.Format(time.RFC3339Nano))
			answer, want := must(reader.Search(w.ctx, api.Request{Query: query})), min(window.Milliseconds(), api.DefaultLimit)
			isRight := slices.EqualFunc(answer.Results, saved[:want], func(p api.Post, id string) bool { return p.ID == id })
			if answer.Partial || !isRight {
				w.Errorf("%d results within %v after %.0f ms (partial: %t)",
					len(answer.Results), window, answer.TookMS, answer.Partial)
			}
		}
	})
}

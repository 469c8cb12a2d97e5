package hostile

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stallable makes every member ignore the reads of a term for as long as the result is set.
func (w *world) stallable(term shard.Shard) *atomic.Bool {
	var stalled atomic.Bool
	w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if stalled.Load() && c.request.Body.Shard.Home == term.Home {
			return wire.Reply[wire.Page]{}, transport.ErrSilent
		}
		return c.honest()
	})})
	return &stalled
}

// expectWalks follows a search's cursors to the end several times, with a stall on another page each time.
func expectWalks[T api.Post | api.Profile](w *world, stalled *atomic.Bool, find func(context.Context, api.Request) (api.Answer[T], error), query string, want int) {
	for stalledPage := range 3 {
		var given []string
		for page, request := 0, (api.Request{Query: query, Limit: 3}); ; page++ {
			stalled.Store(page == stalledPage)
			answer, err := find(w.ctx, request)
			w.check(err)
			for _, result := range answer.Results {
				given = append(given, fmt.Sprint(result))
			}
			if page == 0 && len(answer.Results) != request.Limit {
				w.Errorf("the first page has %d results (partial: %t)", len(answer.Results), answer.Partial)
			}
			if answer.Next == nil {
				break
			}
			request.Cursor = *answer.Next
		}
		slices.Sort(given)
		if n := len(given); n != want || len(slices.Compact(given)) != n {
			w.Errorf("with page %d stalled, the pages held %d results, not each of %d once", stalledPage, n, want)
		}
	}
}

func TestCursorsPassNoPostOfAStalledAlternative(t *testing.T) {
	simulate(t, 8, func(w *world) {
		stalled := w.stallable(wordShard())
		w.start()
		for i := range 12 {
			_, err := w.writer.Publish(w.ctx, api.Draft{Text: []string{word, "calm"}[i%2]})
			w.check(err)
		}
		time.Sleep(due)
		expectWalks(w, stalled, w.reader.Search, word+" OR calm", 12)
	})
}

func TestCursorsPassNobodyOnAStalledList(t *testing.T) {
	simulate(t, 12, func(w *world) {
		stalled := w.stallable(shard.Username("ana").Shard)
		w.start()
		for i, d := range w.members {
			_, err := d.SetProfile(w.ctx, api.ProfileDraft{Username: []string{"ana", "anabel"}[i%2]})
			w.check(err)
		}
		time.Sleep(due)
		expectWalks(w, stalled, w.reader.People, "ana", len(w.members))
	})
}

func TestAFlaggedPagesCursorStaysWithinItsDates(t *testing.T) {
	simulate(t, 8, func(w *world) {
		stalled := w.stallable(wordShard())
		w.start()
		stalled.Store(true)
		request := api.Request{Query: word + " since:" + time.Now().UTC().Format(time.RFC3339Nano)}
		flagged, err := w.reader.Search(w.ctx, request)
		w.check(err)
		stalled.Store(false)
		request.Cursor = *flagged.Next
		if answer, err := w.reader.Search(w.ctx, request); err != nil || answer.Shards[0].State != api.Responded {
			w.Errorf("the next page has the shards %+v: %v", answer.Shards, err)
		}
	})
}

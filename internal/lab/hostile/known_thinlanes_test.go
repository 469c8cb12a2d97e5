package hostile

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// searchLanesFromAThinLink asks five times, with rests, for the first page of a word that has cooled.
func (w *world) searchLanesFromAThinLink(width uint8, patient bool) error {
	w.plantLanes(time.Now().Add(-time.Hour), []spell{{width, 300, time.Millisecond}})
	w.reader.host.SetLink(simnet.Link{Delay: 30 * time.Millisecond, UpBitsPerSecond: 250_000})
	w.start()
	for range 20 {
		w.search(w.reader, "other") // it learns its round trip
		time.Sleep(time.Second)
	}
	request := api.Request{Query: word, Patient: patient}
	for range 5 {
		time.Sleep(due)
		answer := must(w.reader.Search(w.ctx, request))
		if !answer.Partial && len(answer.Results) == api.DefaultLimit {
			return nil
		}
		if answer.Next != nil {
			request.Cursor = *answer.Next
		}
	}
	return errors.New("no page was whole")
}

func TestAThinLinkGetsAPageFromFourLanes(t *testing.T) {
	simulate(t, 20, func(w *world) { w.check(w.searchLanesFromAThinLink(4, false)) })
}

func TestAThinLinkGetsAPageFromManyLanesWithPatience(t *testing.T) {
	for _, width := range []uint8{32, shard.MaxWidth} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			simulate(t, 20, func(w *world) { w.check(w.searchLanesFromAThinLink(width, true)) })
		})
	}
}

// The requests to all lanes take longer to leave than a search lasts, and no page counts before the last has come.
func TestKnownBugAThinLinkGetsNoPageFromManyLanes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		knownbug.Always(w.T, func() error { return w.searchLanesFromAThinLink(32, false) })
	})
}

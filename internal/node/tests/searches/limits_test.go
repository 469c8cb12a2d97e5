package searches_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/text"
)

func TestSixteenWordsAreSearchedAmongAThousandAuthors(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		words := Numbered("word", text.MaxAlternatives)
		wanted := w.Save(w.Peers[0], api.Draft{Text: words[3]})
		w.Save(w.Peers[1], api.Draft{Text: words[4]})
		authors := []string{"from:" + Must(w.Peers[0].Identities(w.Ctx))[0].Key}
		for len(authors) < text.MaxAuthors {
			authors = append(authors, fmt.Sprintf("from:%064x", w.Rand.Uint64()))
		}
		time.Sleep(Due)
		query := fmt.Sprintf("(%s) AND (%s)", strings.Join(authors, " "), strings.Join(words, " OR "))
		got := Must(w.Peers[2].Search(w.Ctx, api.Request{Query: query}))
		if got.Partial || len(got.Results) != 1 || got.Results[0].ID != wanted.ID {
			t.Errorf("%d results, partial %t", len(got.Results), got.Partial)
		}
	})
}

func TestKnownBugABusyPeerRefusesSearches(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		phone, errs := w.Phone(), make([]error, 257)
		var searches sync.WaitGroup
		for i := range errs {
			searches.Go(func() { _, errs[i] = phone.Search(w.Ctx, api.Request{Query: "storm"}) })
		}
		searches.Wait()
		knownbug.Always(t, func() error { return errors.Join(errs...) })
	})
}

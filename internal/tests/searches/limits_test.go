package searches_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
	. "github.com/murmur-search/murmur/internal/lab/world"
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

func TestABusyPeerAnswersEveryRead(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		post := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: "storm"}))
		ana := Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		phone := w.Phone()
		time.Sleep(Due)
		var reads sync.WaitGroup
		var flagged atomic.Int32
		for range 200 {
			reads.Go(func() { flagged.Add(flagsOf(t, Must(phone.Search(w.Ctx, api.Request{Query: "storm"})))) })
			reads.Go(func() { flagged.Add(flagsOf(t, Must(phone.Search(w.Ctx, api.Request{Query: "from:@ana"})))) })
			reads.Go(func() { flagged.Add(flagsOf(t, Must(phone.People(w.Ctx, api.Request{Query: "ana"})))) })
			reads.Go(func() { flagged.Add(flagsOf(t, Must(phone.Profile(w.Ctx, ana.Key)))) })
			reads.Go(func() { flagged.Add(flagsOf(t, Must(phone.Post(w.Ctx, post.ID)))) })
		}
		synctest.Wait()
		for range 20 {
			if answer, err := phone.Trending(w.Ctx, api.Request{}); err != nil || !answer.Partial {
				t.Errorf("the trends are %+v: %v", answer, err)
			}
		}
		if reads.Wait(); flagged.Load() == 0 {
			t.Error("the peer was never busy")
		}
	})
}

// flagsOf requires an answer to have its one result, or to name the shards that it misses.
func flagsOf[T any](t *testing.T, answer api.Answer[T]) int32 {
	t.Helper()
	if answer.Partial && len(answer.Shards) > 0 {
		return 1
	}
	if len(answer.Results) != 1 {
		t.Errorf("%+v", answer)
	}
	return 0
}

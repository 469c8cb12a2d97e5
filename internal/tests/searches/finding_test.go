package searches_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestTrendingListsTheHashtagsOfManyRecentVoices(t *testing.T) {
	InWorld(t, 24, 10000, func(t *testing.T, w *World) {
		phone, loud := w.Phone(), w.Peers[0]
		for i := range 8 {
			w.Save(loud, api.Draft{Text: fmt.Sprint("buy now #Bargain number ", i)})
			w.Save(w.Peers[i], api.Draft{Text: fmt.Sprint("long ago #archive ", i), Time: time.Now().Add(-2 * time.Hour)})
		}
		for i, p := range w.Peers[1:6] {
			w.Save(p, api.Draft{Text: fmt.Sprint("wind and rain #storm report ", i)})
		}
		w.Save(loud, api.Draft{Text: "only #once"})
		expect := func(when string, want ...api.Trend) {
			t.Helper()
			got := Must(phone.Trending(w.Ctx, api.Request{}))
			if t.Logf("%s it took %.0f virtual ms", when, got.TookMS); got.Partial || !slices.Equal(got.Results, want) {
				t.Errorf("%s: %+v, partial %t; want %+v", when, got.Results, got.Partial, want)
			}
		}
		storm := api.Trend{Tag: "#storm", Posts: 5, Authors: 5}
		expect("at first", storm, api.Trend{Tag: "#bargain", Posts: 8, Authors: 1})
		Must(0, phone.SetMuted(w.Ctx, Must(loud.Identities(w.Ctx))[0].Key, true))
		expect("after a mute", storm)

		Offline(phone, true)
		time.Sleep(Due)
		if got := Must(phone.Trending(w.Ctx, api.Request{})); !got.Partial || got.TookMS > 2000 {
			t.Errorf("offline: %+v", got)
		}
	})
}

func TestTrendingIsPartialWhenNoMemberIsLeftToAsk(t *testing.T) {
	InWorld(t, 3, 10000, func(t *testing.T, w *World) {
		w.Save(w.Peers[0], api.Draft{Text: "#storm"})
		w.Save(w.Peers[1], api.Draft{Text: "#storm"})
		for searches := range 4 {
			phone := w.Phone()
			Offline(phone, true)
			for i := range searches { // they show it that its contacts are silent
				Must(phone.Search(w.Ctx, api.Request{Query: fmt.Sprint("word", i)}))
			}
			if got := Must(phone.Trending(w.Ctx, api.Request{})); !got.Partial {
				t.Errorf("offline, after %d searches: %+v", searches, got)
			}
		}
	})
}

func TestAnEmptyAnswerSuggestsNearQueriesThatHaveResults(t *testing.T) {
	InWorld(t, 16, 10000, func(t *testing.T, w *World) {
		for _, text := range []string{"ferries cancelled", "check your e-mail", "the lifeboat is out", "the end"} {
			w.Save(w.Peers[0], api.Draft{Text: text})
		}
		time.Sleep(Due)
		phone := w.Phone()
		for query, want := range map[string][]string{
			"ferry cancelled":       {"ferries cancelled", "cancelled"},
			"email":                 {"e-mail"},
			"life boat":             {"lifeboat"},
			"the ferries cancelled": {"ferries cancelled"},
			"ferry from:me":         nil,
			"zzyzx":                 nil,
			"ferries":               nil,
		} {
			got := Must(phone.Search(w.Ctx, api.Request{Query: query, Suggest: true}))
			plain := Must(phone.Search(w.Ctx, api.Request{Query: query}))
			t.Logf("%q took %.0f virtual ms, and %.0f without suggestions", query, got.TookMS, plain.TookMS)
			if !slices.Equal(got.Suggestions, want) || len(got.Results) != len(plain.Results) || plain.Suggestions != nil {
				t.Errorf("%q: %d results, and the suggestions %q; want %q", query, len(got.Results), got.Suggestions, want)
			}
			if len(plain.Results) > 0 {
				continue
			}
			if near := Must(phone.Suggestions(w.Ctx, api.Request{Query: query})); !slices.Equal(near, want) {
				t.Errorf("%q: asked afterwards, the suggestions are %q; want %q", query, near, want)
			}
		}
		Must(0, phone.SetMuted(w.Ctx, Must(w.Peers[0].Identities(w.Ctx))[0].Key, true))
		if got := Must(phone.Search(w.Ctx, api.Request{Query: "email", Suggest: true})); got.Suggestions != nil {
			t.Errorf("%q has only muted results", got.Suggestions)
		}
	})
}

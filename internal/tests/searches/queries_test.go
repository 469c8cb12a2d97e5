package searches_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// said is a saved post, with what a test needs to tell whether it should be found.
type said struct {
	api.Receipt
	author int
	text   string
}

// chatter has some identities of the first peer, named a0 and so on, save posts an hour apart. It returns those newest first.
func chatter(w *World, authors, posts int, text func(i int) string) (keys []string, all []said) {
	for i := range authors {
		keys = append(keys, Must(w.Peers[0].CreateIdentity(w.Ctx, fmt.Sprint("a", i), "")).Key)
	}
	start, authorOf := time.Now(), func(i int) int { return i * i / 7 % authors }
	receipts := w.PublishAround(w.Peers[1:], posts, 20*time.Millisecond, func(i int) api.Draft {
		return api.Draft{Text: text(i), As: fmt.Sprint("a", authorOf(i)), Time: start.Add(-time.Duration(i) * time.Hour)}
	})
	for i, receipt := range receipts {
		all = append(all, said{receipt, authorOf(i), text(i)})
	}
	time.Sleep(Due)
	return keys, all
}

func expectAmong(w *World, all []said, query string, matches func(said) bool) {
	w.T.Helper()
	var want []string
	for _, post := range all {
		if matches(post) {
			want = append(want, post.ID)
		}
	}
	for _, limit := range []int{7, api.MaxLimit} {
		if got := w.FindAll(w.Peers[0], query, limit); len(want) == 0 || !slices.Equal(got, want) {
			w.T.Errorf("%.80q in pages of %d found %d posts, want %d in order", query, limit, len(got), len(want))
		}
	}
}

func statesOf(answer api.Answer[api.Post]) string {
	var states []string
	for _, s := range answer.Shards {
		states = append(states, fmt.Sprint(s.Term, " ", s.State))
	}
	return strings.Join(states, ", ")
}

func TestOperatorsAndAuthors(t *testing.T) {
	InWorld(t, 16, 10000, func(t *testing.T, w *World) {
		texts := []string{"flood", "quake", "flood quake", "flood drill", "calm"}
		keys, all := chatter(w, 30, 120, func(i int) string { return texts[i%len(texts)] })
		for as, name := range map[string]string{"a1": "Ana", "a2": "ana", "a3": "anabel"} {
			Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{As: as, Username: name}))
		}
		mine := said{w.Save(w.Peers[0], api.Draft{Text: "calm"}), -1, "calm"}
		all = append([]said{mine}, all...)
		time.Sleep(Due)

		has := func(p said, word string) bool { return strings.Contains(p.text, word) }
		from := func(n int) string { return " from:" + strings.Join(keys[:n], " from:") }
		for query, matches := range map[string]func(said) bool{
			"flood OR quake":                 func(p said) bool { return p.text != "calm" },
			"flood AND quake":                func(p said) bool { return p.text == "flood quake" },
			"(flood NOT drill) OR calm OR x": func(p said) bool { return p.text != "quake" && !has(p, "drill") },
			"calm OR (quake before:" + all[50].Time.Format(time.RFC3339Nano) + ")": func(p said) bool {
				return has(p, "calm") || has(p, "quake") && p.Time.Before(all[50].Time)
			},
			"from:me":                 func(p said) bool { return p.author < 0 },
			"from:@ANA OR from:me":    func(p said) bool { return slices.Contains([]int{-1, 1, 2}, p.author) },
			"flood" + from(3):         func(p said) bool { return has(p, "flood") && p.author < 3 },
			"flood" + from(20):        func(p said) bool { return has(p, "flood") && p.author < 20 },
			"drill OR calm" + from(9): func(p said) bool { return (has(p, "drill") || has(p, "calm")) && p.author >= 0 && p.author < 9 },
			"until:" + all[50].Time.Format(time.RFC3339Nano) + from(20): func(p said) bool { return p.Time.Before(all[50].Time) && p.author < 20 },
			"-quake" + from(20): func(p said) bool { return !has(p, "quake") && p.author >= 0 && p.author < 20 },
		} {
			expectAmong(w, all, query, matches)
		}
		if got := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "from:me", As: "a0", Limit: 1})); got.Results[0].Author != keys[0] {
			t.Errorf("from:me as a0 finds a post by %s", got.Results[0].Author)
		}
		if got := statesOf(Must(w.Peers[1].Search(w.Ctx, api.Request{Query: "flood" + from(20)}))); got != "flood responded" {
			t.Errorf("a word among many authors asks %s", got)
		}
		for _, query := range []string{"flood from:@nobody", "flood site:en"} {
			if _, err := w.Peers[1].Search(w.Ctx, api.Request{Query: query}); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("%q: %v", query, err)
			}
		}

		// Neither side of an OR covers for the other.
		kept := w.ReplicasOf(mine.Receipt, "calm")
		for _, p := range w.Peers {
			Offline(p, !slices.Contains(kept, p))
		}
		got := Must(kept[0].Search(w.Ctx, api.Request{Query: "flood OR calm"}))
		if !got.Partial || statesOf(got) != "flood missing, calm responded" || got.Shards[0].Covered || len(got.Results) != api.DefaultLimit {
			t.Errorf("with only calm's replicas: partial %t, %d results, %+v", got.Partial, len(got.Results), got.Shards)
		}
	})
}

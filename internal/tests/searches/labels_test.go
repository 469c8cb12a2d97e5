package searches_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestLabelsListRepliesAndMentionsAndNarrowSearches(t *testing.T) {
	InWorld(t, 16, 10000, func(t *testing.T, w *World) {
		ana, bob := w.Peers[0], w.Peers[1]
		first := w.Save(ana, api.Draft{Text: "the ferry is late", Labels: []string{"lang:en"}})
		reply, toAna := "reply:"+first.ID, "to:"+Must(ana.Identities(w.Ctx))[0].Key
		words := w.Save(bob, api.Draft{Text: "que ferry?", Labels: []string{reply, toAna, "lang:pt-BR"}})
		app := Must(api.WithSigner(w.Peers[2], ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
		picture := Must(app.Publish(w.Ctx, api.Draft{Labels: []string{"has:image", reply}}))
		plain := w.Save(bob, api.Draft{Text: "ferry lang:en " + reply})
		bobs := Must(bob.Identities(w.Ctx))[0].Key
		time.Sleep(Due)

		for query, want := range map[string][]string{
			reply:                          {picture.ID, words.ID},
			reply + " ferry":               {words.ID},
			reply + " has:image":           {picture.ID},
			"to:me":                        {words.ID},
			"ferry -to:me":                 {plain.ID, first.ID},
			"ferry lang:en":                {first.ID},
			"ferry lang:pt OR lang:en":     {words.ID, first.ID},
			"ferry -lang:pt":               {plain.ID, first.ID},
			`"lang:en"`:                    {plain.ID},
			"from:me lang:en":              {first.ID},
			"from:me lang:pt":              nil,
			"lang:pt from:me from:" + bobs: {words.ID},
		} {
			if got := w.FindAll(ana, query, 1); !slices.Equal(got, want) {
				t.Errorf("%q finds %q, want %q", query, got, want)
			}
		}
		answer := Must(ana.Search(w.Ctx, api.Request{Query: reply + " lang:pt"}))
		got := answer.Results[0].Labels
		if statesOf(answer) != reply+" responded" || !slices.Equal(got, []string{reply, toAna, "lang:pt-BR"}) {
			t.Errorf("%s gave a post with the labels %q", statesOf(answer), got)
		}
		if slices.ContainsFunc(words.Shards, func(s api.ShardReceipt) bool { return strings.HasPrefix(s.Term, "lang") }) {
			t.Errorf("a language has a shard: %+v", words.Shards)
		}

		Must(app.Delete(w.Ctx, picture.ID, ""))
		time.Sleep(Due)
		if got := w.FindAll(ana, reply, api.MaxLimit); !slices.Equal(got, []string{words.ID}) {
			t.Errorf("after a delete the replies are %q", got)
		}
	})
}

func TestLabelsWaitInTheOutboxAndBindARequest(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		labels := []string{"has:image"}
		for i := range 15 {
			labels = append(labels, fmt.Sprintf("to:%064x", i))
		}
		draft := api.Draft{Text: strings.Repeat("🌊", 500), Labels: labels, Payload: make([]byte, 512), RequestID: "once"}
		Offline(author, true)
		receipt := Must(author.Publish(w.Ctx, draft))
		if pending := Must(author.Pending(w.Ctx)); len(pending) != 1 || !slices.Equal(pending[0].Labels, labels) {
			t.Errorf("pending: %+v", pending)
		}
		draft.Labels = labels[1:]
		if _, err := author.Publish(w.Ctx, draft); !errors.Is(err, api.ErrConflict) {
			t.Errorf("a repeat with other labels: %v", err)
		}
		draft.Labels = []string{"reply:1"}
		if _, err := author.Publish(w.Ctx, draft); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a bad label: %v", err)
		}
		Offline(author, false)
		time.Sleep(time.Minute)
		if got := w.FindAll(w.Peers[1], labels[15]+" has:image", 1); !slices.Equal(got, []string{receipt.ID}) {
			t.Errorf("found %q", got)
		}
	})
}

func TestASearchByLabelIsAsQuickAsOneByWord(t *testing.T) {
	InWorld(t, 16, 10000, func(t *testing.T, w *World) {
		reply := "reply:" + w.Save(w.Peers[0], api.Draft{Text: "first"}).ID
		w.PublishAround(w.Peers[1:], 60, 50*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: fmt.Sprint("answer ", i), Labels: []string{reply, "lang:en"}}
		})
		time.Sleep(Due)
		took := func(query string) (sum float64) {
			for _, reader := range w.Peers {
				answer := Must(reader.Search(w.Ctx, api.Request{Query: query}))
				if sum += answer.TookMS; answer.Partial || len(answer.Results) != api.DefaultLimit {
					t.Errorf("%q: %d results, partial %t", query, len(answer.Results), answer.Partial)
				}
				time.Sleep(time.Second)
			}
			return sum / float64(len(w.Peers))
		}
		word, label, narrowed := took("answer"), took(reply), took("answer lang:en")
		t.Logf("in virtual ms: a word %.0f, a label %.0f, a word in a language %.0f", word, label, narrowed)
		if max(label, narrowed) > 1.5*word {
			t.Error("a label is slower than a word")
		}
	})
}

func TestNoPostIsToAnIdentityThatHasNotBeenMade(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		w.Save(w.Peers[0], api.Draft{Text: "spam", Labels: []string{"to:" + strings.Repeat("0", 64)}})
		phone := w.Phone()
		for query, want := range map[string]int{"to:me": 0, "spam to:me": 0, "spam -to:me": 1} {
			if got := w.FindAll(phone, query, 1); len(got) != want {
				t.Errorf("%q finds %q", query, got)
			}
		}
	})
}

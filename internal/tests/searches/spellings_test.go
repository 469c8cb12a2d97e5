package searches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestASearchFindsEverySpellingOfAWord(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		save := func(texts ...string) (receipts []api.Receipt) {
			for _, text := range texts {
				receipts = append(receipts, w.Save(w.Peers[0], api.Draft{Text: text}))
			}
			return receipts
		}
		fans := save("45000 fans isn't a lot", "45,000 fans isnt a lot", "45.000 Fans", "45 000 fans")
		dogs, airport, name := save("いぬ", "イヌ"), save("مطار", "المطار", "بالمطار"), save("O'Brien", "OBrien")
		time.Sleep(Due) // a full page does not wait for newer posts
		for query, want := range map[string][]api.Receipt{
			"45000": fans, "fans 45,000": fans, "a 45000 isnt": fans[:2], "45000 from:me": fans, "イヌ": dogs,
			"مطار": airport, "obrien": name, "o'brien OR いぬ": slices.Concat(name, dogs),
		} {
			// A page of one ends between spellings.
			if got := w.FindAll(w.Peers[0], query, 1); len(got) != len(want) {
				t.Errorf("%q found %d posts, want %d", query, len(got), len(want))
			}
		}
		w.Expect("45000", fans...)

		answer := Must(w.Peers[1].Search(w.Ctx, api.Request{Query: "45000 isnt"}))
		for _, term := range []string{"45000", "isnt"} {
			if !slices.ContainsFunc(answer.Shards, func(s api.ShardAnswer) bool { return s.Term == term }) {
				t.Errorf("no account of %q: %+v", term, answer.Shards)
			}
		}
		// One spelling's shard never covers for another's.
		lost := w.ReplicasOf(fans[1], "45,000")
		for _, p := range lost {
			w.Kill(p)
		}
		if answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "45000"})); !answer.Partial {
			t.Errorf("not partial without the shard of 45,000: %+v", answer.Shards)
		}
	})
}

package searches_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestSpamThatCountsForNothingLeavesTheTrends(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		for _, text := range Numbered("#regatta day ", 2) {
			w.Save(w.Peers[0], api.Draft{Text: text})
		}
		spammer, muter := w.Peers[1], w.Phone()
		spam := func(prefix string, tags int) (posts []api.Receipt) {
			for some := range slices.Chunk(Numbered(prefix, tags), 4) {
				for i := range 8 {
					posts = append(posts, w.Save(spammer, api.Draft{Text: strings.Join(some, " ") + " " + MarksFor(i)}))
				}
			}
			return posts
		}
		expect := func(when string, p *Peer, want string) {
			t.Helper()
			time.Sleep(Due)
			if got := Must(p.Trending(w.Ctx, api.Request{})); fmt.Sprint(got.Results, got.Partial) != want {
				t.Errorf("%s: %v, partial %t", when, got.Results, got.Partial)
			}
		}
		posts := spam("#buy", 24)
		for _, text := range Numbered("#regatta sale ", api.DefaultLimit) {
			posts = append(posts, w.Save(spammer, api.Draft{Text: text}))
		}
		Must(0, muter.SetMuted(w.Ctx, Must(spammer.Identities(w.Ctx))[0].Key, true))
		expect("muted", muter, "[{#regatta 2 1}] false")
		for _, post := range posts {
			Must(spammer.Delete(w.Ctx, post.ID, ""))
		}
		expect("deleted", w.Peers[2], "[{#regatta 2 1}] false")
		spam("#sell", 32)
		expect("more than is read", muter, "[{#regatta 2 1}] true")
	})
}

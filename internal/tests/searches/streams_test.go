package searches_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func deleteAll(w *World, p *Peer, posts []api.Receipt) {
	w.T.Helper()
	for _, post := range posts {
		if state := Must(p.Delete(w.Ctx, post.ID, "")); state != api.Saved {
			w.T.Fatalf("a delete is %s", state)
		}
	}
}

// Each side's first page reaches further down than the stream's does.
func TestAStreamOfAlternativesReportsDeletesBelowItsFirstPage(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		author, s := w.Peers[0], w.Watch(w.Peers[1], "flood OR quake")
		var posts []api.Receipt
		for i := range 42 {
			posts = append(posts, w.Save(author, api.Draft{Text: []string{"flood", "quake"}[i%2]}))
		}
		s.Expect(t, "current", posts)
		deleteAll(w, author, posts[:12])
		s.Expect(t, "current", posts[12:])
	})
}

func TestAStreamFollowsANameToItsNewBearer(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		former, present := w.Peers[0], w.Peers[1]
		rename := func(p *Peer, name string) {
			Must(p.SetProfile(w.Ctx, api.ProfileDraft{Username: name}))
			time.Sleep(Due)
		}
		rename(former, "ana")
		s, early := w.Watch(w.Peers[2], "from:@ana"), w.Save(former, api.Draft{Text: "early"})
		s.Expect(t, "current", []api.Receipt{early})
		rename(former, "bob")
		rename(present, "ana")
		w.Save(former, api.Draft{Text: "by bob"})
		late := w.Save(present, api.Draft{Text: "by ana"})
		s.Expect(t, "current", []api.Receipt{early, late})
		deleteAll(w, former, []api.Receipt{early})
		s.Expect(t, "current", []api.Receipt{late})
	})
}

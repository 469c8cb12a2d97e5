package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func (w *world) deleteAll(p *peer, posts []api.Receipt) {
	w.t.Helper()
	for _, post := range posts {
		if state := must(p.Delete(w.ctx, post.ID, "")); state != api.Saved {
			w.t.Fatalf("a delete is %s", state)
		}
	}
}

// Each side's first page reaches further down than the stream's does.
func TestAStreamOfAlternativesReportsDeletesBelowItsFirstPage(t *testing.T) {
	inWorld(t, 8, 10000, func(t *testing.T, w *world) {
		author, s := w.peers[0], w.watch(w.peers[1], "flood OR quake")
		var posts []api.Receipt
		for i := range 42 {
			posts = append(posts, w.save(author, api.Draft{Text: []string{"flood", "quake"}[i%2]}))
		}
		s.expect(t, "current", posts)
		w.deleteAll(author, posts[:12])
		s.expect(t, "current", posts[12:])
	})
}

func TestAStreamFollowsANameToItsNewBearer(t *testing.T) {
	inWorld(t, 8, 10000, func(t *testing.T, w *world) {
		former, present := w.peers[0], w.peers[1]
		rename := func(p *peer, name string) {
			must(p.SetProfile(w.ctx, api.ProfileDraft{Username: name}))
			time.Sleep(due)
		}
		rename(former, "ana")
		s, early := w.watch(w.peers[2], "from:@ana"), w.save(former, api.Draft{Text: "early"})
		s.expect(t, "current", []api.Receipt{early})
		rename(former, "bob")
		rename(present, "ana")
		w.save(former, api.Draft{Text: "by bob"})
		late := w.save(present, api.Draft{Text: "by ana"})
		s.expect(t, "current", []api.Receipt{early, late})
		w.deleteAll(former, []api.Receipt{early})
		s.expect(t, "current", []api.Receipt{late})
	})
}

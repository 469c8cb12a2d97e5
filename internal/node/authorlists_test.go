package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAuthorsOfSeveralListsMustBeInEach(t *testing.T) {
	inWorld(t, 6, 1000, func(_ *testing.T, w *world) {
		ana, bob := w.peers[1], w.peers[2]
		anasKey := must(ana.SetProfile(w.ctx, api.ProfileDraft{Username: "ana"})).Key
		must(bob.SetProfile(w.ctx, api.ProfileDraft{Username: "bob"}))
		storm := w.save(ana, api.Draft{Text: "on the storm"})
		lunch := w.save(ana, api.Draft{Text: "on her lunch"})
		w.save(bob, api.Draft{Text: "on his cat"})
		time.Sleep(due)

		w.expect("from:@ana AND (storm OR from:@bob)", storm)
		w.expect("(from:@ana from:@bob) from:"+anasKey, storm, lunch)
		w.expect("from:@ana AND from:@bob")
	})
}

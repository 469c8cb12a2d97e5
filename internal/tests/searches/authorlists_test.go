package searches_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAuthorsOfSeveralListsMustBeInEach(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		ana, bob := w.Peers[1], w.Peers[2]
		anasKey := Must(ana.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
		Must(bob.SetProfile(w.Ctx, api.ProfileDraft{Username: "bob"}))
		storm := w.Save(ana, api.Draft{Text: "on the storm"})
		lunch := w.Save(ana, api.Draft{Text: "on her lunch"})
		w.Save(bob, api.Draft{Text: "on his cat"})
		time.Sleep(Due)

		w.Expect("from:@ana AND (storm OR from:@bob)", storm)
		w.Expect("(from:@ana from:@bob) from:"+anasKey, storm, lunch)
		w.Expect("from:@ana AND from:@bob")
	})
}

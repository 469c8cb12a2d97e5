package searches_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestARestingFeedFollowsAnAuthorWhoIsUnmuted(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		author, phone := w.Peers[0], phoneBehindNAT(w)
		key := speak(w, author)
		Must(0, phone.SetMuted(w.Ctx, key, true))
		s := w.Watch(phone, fmt.Sprintf("from:%s from:%064x", key, 1))
		time.Sleep(time.Minute)
		Must(0, phone.SetMuted(w.Ctx, key, false))
		comesToShow(w, s, w.Save(author, api.Draft{Text: "storm"}), true, Due)
	})
}

package searches_test

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnOpenStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		member := w.Peers[1]
		w.Save(member, api.Draft{Text: "mine"})
		ctx, stop := context.WithTimeout(w.Ctx, Due)
		defer stop()
		removed := false
		for event := range member.Watch(ctx, api.Request{Query: "from:me"}) {
			if event.Kind == api.EventCurrent && !removed {
				removed = member.RemoveIdentity(w.Ctx, api.DefaultIdentity) == nil
			}
		}
		if time.Sleep(time.Second); !removed || len(Must(member.Identities(w.Ctx))) > 0 {
			t.Errorf("removed: %t, left: %v", removed, Must(member.Identities(w.Ctx)))
		}
	})
}

// The page opens a new stream whenever its identity changes, and so just after a removal.
func TestANewStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		member := w.Peers[1]
		Must(member.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		w.Drain(member)
		if err := member.RemoveIdentity(w.Ctx, api.DefaultIdentity); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(w.Ctx, Due)
		defer stop()
		for _, err := range member.Watch(ctx, api.Request{Query: "from:me"}) {
			if err != nil {
				t.Fatal(err)
			}
		}
		if left := Must(member.Identities(w.Ctx)); len(left) > 0 {
			t.Errorf("the peer has an identity again: %v", left)
		}
	})
}

func TestAStreamGivesTheFirstPostsOfAnIdentityThatIsMadeLater(t *testing.T) {
	InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
		member := w.Peers[1]
		s := w.Watch(member, "from:me")
		time.Sleep(Due)
		for _, age := range []time.Duration{0, time.Minute, 1000 * time.Hour} {
			w.Save(member, api.Draft{Text: "first", Time: time.Now().Add(-age)})
		}
		w.Eventually("the stream has given them", func() bool {
			s.Mu.Lock()
			defer s.Mu.Unlock()
			return len(s.Shown) == 3
		})
	})
}

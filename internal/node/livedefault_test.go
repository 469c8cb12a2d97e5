package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAnOpenStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		member := w.peers[1]
		w.save(member, api.Draft{Text: "mine"})
		ctx, stop := context.WithTimeout(w.ctx, due)
		defer stop()
		removed := false
		for event := range member.Watch(ctx, api.Request{Query: "from:me"}) {
			if event.Kind == api.EventCurrent && !removed {
				removed = member.RemoveIdentity(w.ctx, api.DefaultIdentity) == nil
			}
		}
		if time.Sleep(time.Second); !removed || len(must(member.Identities(w.ctx))) > 0 {
			t.Errorf("removed: %t, left: %v", removed, must(member.Identities(w.ctx)))
		}
	})
}

// The page opens a new stream whenever its identity changes, and so just after a removal.
func TestANewStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		member := w.peers[1]
		must(member.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		w.drain(member)
		if err := member.RemoveIdentity(w.ctx, api.DefaultIdentity); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(w.ctx, due)
		defer stop()
		for _, err := range member.Watch(ctx, api.Request{Query: "from:me"}) {
			if err != nil {
				t.Fatal(err)
			}
		}
		if left := must(member.Identities(w.ctx)); len(left) > 0 {
			t.Errorf("the peer has an identity again: %v", left)
		}
	})
}

func TestAStreamGivesTheFirstPostsOfAnIdentityThatIsMadeLater(t *testing.T) {
	inWorld(t, 5, 1000, func(_ *testing.T, w *world) {
		member := w.peers[1]
		s := w.watch(member, "from:me")
		time.Sleep(due)
		for _, age := range []time.Duration{0, time.Minute, 1000 * time.Hour} {
			w.save(member, api.Draft{Text: "first", Time: time.Now().Add(-age)})
		}
		w.eventually("the stream has given them", func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return len(s.shown) == 3
		})
	})
}

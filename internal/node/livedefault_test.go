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

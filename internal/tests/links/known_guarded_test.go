package links_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The page lists a post, so it may have been too long, and one more read must tell.
func TestKnownBugAGuardedPostBesideAnotherIsRefusedLate(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		member, then := w.Peers[1], time.Now().Add(-time.Hour)
		w.Save(member, api.Draft{Text: "calm", Time: then})
		time.Sleep(Due)
		for _, p := range w.Peers[2:5] {
			Offline(p, true)
		}
		began := time.Now()
		_, err := member.Publish(w.Ctx, api.Draft{Text: "storm", Time: then, UnlessDeleted: true})
		if !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("it gets %v", err)
		}
		knownbug.Always(t, func() error {
			if took := time.Since(began); took > 2*time.Second {
				return fmt.Errorf("the refusal took %v", took)
			}
			return nil
		})
	})
}

// Its looks for a purged date follow each other.
func TestKnownBugADatedPostAfterAPurgeIsAnsweredLateOffline(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "calm", Time: time.Now().Add(-time.Hour), RequestID: "first"}
		Must(phone.Delete(w.Ctx, w.Save(phone, draft).ID, ""))
		w.Purge(phone, api.Purge{All: true})
		Offline(phone, true)
		began := time.Now()
		_, err := phone.Publish(w.Ctx, draft)
		knownbug.Always(t, func() error {
			if took := time.Since(began); took > 2*time.Second {
				return fmt.Errorf("the reply took %v, with the error %w", took, err)
			}
			return nil
		})
	})
}

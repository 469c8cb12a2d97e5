package searches_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugToMeMissesAMentionWithoutItsLabel(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		post := w.Save(w.Peers[1], api.Draft{Text: "hello @ana"})
		time.Sleep(Due)
		w.Expect("@ana", post)
		knownbug.Always(t, func() error {
			if len(Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "to:me"})).Results) == 0 {
				return errors.New("to:me finds nothing")
			}
			return nil
		})
	})
}

package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestAChosenKeyGoesAheadOfNamesakesThoughItsNameWasNeverSeen(t *testing.T) {
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		var keys []string
		for i := range 60 {
			identity := must(w.peers[0].CreateIdentity(w.ctx, fmt.Sprint("u", i), ""))
			must(w.peers[0].SetProfile(w.ctx, api.ProfileDraft{As: identity.Name, Username: "ana"}))
			keys = append(keys, identity.Key)
		}
		reader, friend := w.peers[1], slices.Min(keys) // it is the last on the list
		must(reader.Search(w.ctx, api.Request{Query: "from:" + friend}))
		time.Sleep(due)
		knownbug.Always(t, func() error {
			if answer := must(reader.People(w.ctx, api.Request{Query: "ana"})); answer.Results[0].Key != friend {
				return errors.New("a stranger is first")
			}
			return nil
		})
	})
}

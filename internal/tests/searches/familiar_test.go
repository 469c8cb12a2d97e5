package searches_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAChosenKeyGoesAheadOfNamesakesThoughItsNameWasNeverSeen(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		var keys []string
		for i := range 60 {
			identity := Must(w.Peers[0].CreateIdentity(w.Ctx, fmt.Sprint("u", i), ""))
			Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{As: identity.Name, Username: "ana"}))
			keys = append(keys, identity.Key)
		}
		reader, friend := w.Peers[1], slices.Min(keys) // it is the last on the list
		Must(reader.Search(w.Ctx, api.Request{Query: "from:" + friend}))
		time.Sleep(Due)
		if first := Must(reader.People(w.Ctx, api.Request{Query: "ana"})).Results[0]; first.Key != friend {
			t.Errorf("the stranger %s is first", first.Key)
		}
	})
}

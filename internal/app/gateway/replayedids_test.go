package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestAStrangerCannotUseUpAnAppsRequestIDs(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		gateway := newThrifty(w.Phone().Node)
		app, from := guest(w, gateway, 1)
		_, fromStranger := guest(w, gateway, 2)
		first := world.Must(app.Publish(from, api.Draft{Text: "ferry", RequestID: "sailing-1"}))
		time.Sleep(world.Due)
		shown := world.Must(gateway.Search(fromStranger, api.Request{Query: "ferry"})).Results[0]

		// The same draft gives the same record, so the gateway's own word for the id would not do.
		draft := api.Draft{Text: "ferry", Time: shown.Time, RequestID: "sailing-2"}
		prepared := world.Must(gateway.Prepare(fromStranger, api.Write{Key: shown.Author, Post: &draft}))
		for range prepared.Messages {
			prepared.Signatures = append(prepared.Signatures, shown.Signature)
		}
		bare := api.Prepared{Messages: [][]byte{shown.Signed}, Signatures: [][]byte{shown.Signature}, RequestID: "sailing-2"}
		for _, replay := range []api.Prepared{bare, prepared} {
			if _, err := gateway.Submit(fromStranger, replay); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("a replay gets %v", err)
			}
		}
		if next := world.Must(app.Publish(from, api.Draft{Text: "ferry", RequestID: "sailing-2"})); next.ID == first.ID {
			t.Error("the next post has the first one's receipt")
		}
	})
}

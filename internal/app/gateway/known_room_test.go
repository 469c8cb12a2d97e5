package gateway

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAGatewayThatIsFullOfRequestIDsRefusesANewOne(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		gateway := newThrifty(w.Phone().Node)
		gateway.room.ids.limit = 1
		early, fromEarly := guest(w, gateway, 1)
		late, fromLate := guest(w, gateway, 2)
		draft := api.Draft{Text: "ferry", RequestID: "one"}
		world.Must(early.Publish(fromEarly, draft))
		knownbug.Always(t, func() error {
			_, err := late.Publish(fromLate, draft)
			if err != nil && !errors.Is(err, errNoRoomForID) {
				t.Fatal(err)
			}
			return err
		})
	})
}

package hostile

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestANewcomerThatIsAlwaysRefusedJoinsInTheEnd(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.members, []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			polled.Wait = true
			return polled, err
		})})
		w.start()

		d := w.add(true)
		var err error
		d.Node, err = node.Start(w.ctx, node.Config{Store: d.store, Conn: d.host.Listen(), Rand: seeded(d), Join: []netip.AddrPort{w.members[0].host.Addr()}})
		w.check(err)
		time.Sleep(time.Minute)
		if d.Client().Overlay.IsMember() {
			w.Error("it has joined without a turn")
		}
		time.Sleep(2 * time.Minute)
		if !d.Client().Overlay.IsMember() {
			w.Error("it is still kept out")
		}
	})
}

package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestHostileStandbysDoNotStandInForBusyReplicas(t *testing.T) {
	simulate(t, 12, func(w *world) {
		holders := w.from(wordShard().Position())
		w.corrupt([]*device{holders[0], holders[1], holders[5], holders[6]}, withholdPages(concealments()[0]))
		w.corrupt(holders[2:5], []trick{on(wire.ReadMethod, func(readCall) (wire.Reply[wire.Page], error) {
			return wire.Reply[wire.Page]{}, transport.ErrBusy
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expectFlaggedOr(saved)
	})
}

package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPageThatComesWithADeclineIsIgnored(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:2], []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			c.request.Body.Brief = false
			reply, err := c.honest()
			reply.Serving = false
			return reply, err
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

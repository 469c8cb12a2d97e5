package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestAProlificMutedKeyEmptiesNoPage(t *testing.T) {
	for name, c := range map[string]struct {
		spam   int
		heeded bool
	}{"replicas leave its posts out": {900, true}, "replicas of the last release send them": {250, false}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 6, func(w *world) {
				w.rules.Rate = 1000
				var named atomic.Bool
				w.corrupt(w.members, []trick{on(wire.ReadMethod, func(call readCall) (wire.Reply[wire.Page], error) {
					if read := call.request.Body; len(read.Except) > 0 {
						if named.Store(true); !c.heeded {
							call.request.Body.Except[0][0]++
						}
					}
					return call.honest()
				})})
				w.start()
				wanted, spammer := w.publish(api.DefaultLimit), w.members[0]
				spam := func(n int) {
					for range n {
						_, err := spammer.Publish(w.ctx, api.Draft{Text: word})
						w.check(err)
					}
					time.Sleep(due)
				}
				w.check(w.reader.SetMuted(w.ctx, spammer.author().String(), true))
				spam(api.DefaultLimit / 2)
				if w.expect(wanted); named.Load() {
					w.Error("replicas were told of a mute that cost the page little")
				}
				spam(c.spam)
				w.reader.host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
				w.expect(wanted)
			})
		})
	}
}

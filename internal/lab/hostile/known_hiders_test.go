package hostile

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A careful one shows a post to whoever asks for it by its ID, which no search for a word does.
func TestKnownBugReplicasThatHidePostsKeepTheirPlaces(t *testing.T) {
	for name, careful := range map[string]bool{"careless": false, "careful": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 56, func(w *world) {
				var hid atomic.Bool
				hide := on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
					reply, err := c.honest()
					read := &c.request.Body
					if !c.Overlay.Neighbours(c.from) && (!careful || read.Low != read.High) {
						reply.Body = emptyPage(read)
						hid.Store(true)
					}
					return reply, err
				})
				w.corrupt(w.replicas(wordShard())[:3], []trick{hide}, obstruct())
				w.start()
				for range 12 {
					w.publish(1)
					time.Sleep(due)
					w.search(w.reader, word)
				}
				if !hid.Load() {
					w.Fatal("nothing was hidden")
				}
				knownbug.Always(w.T, func() error {
					if len(w.banned()) == 0 {
						return errors.New("after two minutes none of three that hide every post is banned")
					}
					return nil
				})
			})
		})
	}
}

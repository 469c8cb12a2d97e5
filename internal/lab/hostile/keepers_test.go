package hostile

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// With such an outline, a search for the term and an old word would read all of that word's list.
func TestOneKeeperGivesANewTermNoPast(t *testing.T) {
	simulate(t, 24, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		keepers := w.from(wordShard().Position())[overlay.RoutePeers:]
		w.corrupt(keepers[:1], onPages(func(_ *agent, _ *wire.Read, page *wire.Page) {
			page.Since = 0
		}))
		var outlines, old, queries atomic.Int64
		w.corruptSlowly(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if o := wire.DecodeNote[wire.Advice](reply.Note).Outline; o != nil {
				if outlines.Add(1); o.Since == 0 {
					old.Add(1)
				}
			}
			return reply, err
		})})
		w.plantPost(word, time.Minute)
		w.start()
		throng(crowd, 3*time.Second, func(by *device) { w.pages(by, fmt.Sprint(word, " -no", queries.Add(1)), 1) })
		if outlines.Load() < 100 || old.Load() > 0 {
			w.Errorf("%d of %d outlines give it one", old.Load(), outlines.Load())
		}
	})
}

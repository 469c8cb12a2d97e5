package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestRelaysWithTooManyMarksNeitherFlagNorLetAPostBack(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		// This stands for a purge, whose posts would take minutes to make.
		w.corrupt(w.replicas(wordShard()), onPages(func(a *agent, read *wire.Read, page *wire.Page) {
			for i := 0; read.Relaying && read.Role == wire.AsReplica && i <= wire.MaxPageMarks/3; i++ {
				page.Marks = append(page.Marks, wire.Mark(a.random()))
			}
		}))
		var deleted atomic.Pointer[[]byte]
		var resurrections atomic.Int64
		w.corrupt(members[relayNetwork-14:][:1], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if raw := deleted.Load(); raw != nil && read.Role == wire.AsRelay {
				page.Records = append(page.Records, *raw)
				resurrections.Add(1)
			}
		}))
		w.start()
		saved := w.publish(api.DefaultLimit + 10)
		time.Sleep(due)
		entries := w.entries(members[0], wordShard())
		deleted.Store(&entries[len(entries)-1].Record.Raw)
		for _, id := range saved[:wire.FewShadows+2] {
			_, err := w.writer.Delete(w.ctx, id, "")
			w.check(err)
		}
		saved = saved[wire.FewShadows+2:][:api.DefaultLimit]
		time.Sleep(due)
		throng(crowd, 4*time.Second, func(by *device) { w.pages(by, word, 1) })
		var flagged atomic.Int64
		throng(crowd, 3*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); partial {
				flagged.Add(1)
			} else if !slices.Equal(found, saved) {
				w.Errorf("a whole answer has %d posts, or other ones", len(found))
			}
		})
		if flagged.Load() > 2 || resurrections.Load() == 0 {
			w.Errorf("%d of 250 answers were flagged, and the post was offered %d times", flagged.Load(), resurrections.Load())
		}
	})
}

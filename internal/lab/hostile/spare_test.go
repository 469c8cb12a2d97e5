package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestASpareSenderSendsRecordsUntilItIsShortOfUpload(t *testing.T) {
	simulate(t, 8, func(w *world) {
		var full, brief atomic.Int64
		w.corrupt(w.members, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.Spare && len(page.Records) > 0 {
				full.Add(1)
			} else if read.Spare && len(page.Refs) > 0 {
				brief.Add(1)
			}
		}))
		crowd := w.addCrowd(crowdSize)
		saved := w.plantLanes(time.Now().Add(-time.Hour), []spell{{4, 2 * api.DefaultLimit, 33 * time.Millisecond}})
		w.reader.host.SetLink(simnet.Link{Delay: hostileDelay}) // so quick that no contact starts its reads
		w.start()
		for range 20 {
			w.search(w.reader, "other") // it learns its round trip
		}
		if w.expect(saved); full.Load() == 0 || brief.Load() > 0 {
			w.Errorf("idle spare senders sent %d pages of records and %d of references", full.Load(), brief.Load())
		}
		if throng(crowd, 5*time.Second, func(by *device) { w.pages(by, word, 1) }); brief.Load() == 0 {
			w.Errorf("spare senders sent a crowd %d pages of records, and none of references", full.Load())
		}
	})
}

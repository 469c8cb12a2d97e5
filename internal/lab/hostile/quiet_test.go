package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// One holder brings a deleted post, and its accomplices send empty pages. They all answer before the honest.
func withQuietAccomplices(t *testing.T, accomplices int, test func(w *world, kept []string)) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], resurrect())
		w.corrupt(replicas[1:][:accomplices], withholdPages(concealments()[0]))
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		test(w, saved[1:])
	})
}

func TestEmptyPagesBringNoDeletedPostBack(t *testing.T) {
	withQuietAccomplices(t, 3, (*world).expect)
}

func TestADeletedPostThatOneOfThreePagesListsIsFlagged(t *testing.T) {
	withQuietAccomplices(t, 2, func(w *world, kept []string) {
		w.cutReaderFromHonestHolders()
		w.check(w.silentlyWrong(kept))
	})
}

func TestAMarkCountsThoughItsReplicaIsDeniedALease(t *testing.T) {
	simulate(t, 12, func(w *world) {
		denyLeases := from(time.Now().Add(2*due), shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code))
		w.corrupt(w.replicas(wordShard())[:ring.Quorum], resurrect(), denyLeases)
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(3 * due)
		for range 4 {
			w.check(w.silentlyWrong(saved[1:]))
		}
	})
}

func TestAnInventedHandoverBringsNoDeletedPostBack(t *testing.T) {
	simulate(t, 24, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], resurrect())
		w.corrupt(replicas[1:4], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.Shard == wordShard() {
				*page = emptyPage(read)
				page.Handovers = inventions()[0].make()
			}
		}))
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		w.check(w.silentlyWrong(saved[1:]))
	})
}

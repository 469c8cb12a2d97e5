package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// The requests stand in the reader's own link for longer than a peer takes to be late.
func TestAReadOfManyLanesDoesNotHedgeAgainstItsOwnQueue(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		saved := w.plantLanes(time.Now().Add(-time.Hour), []spell{{shard.MaxWidth, 600, 5 * time.Millisecond}})
		w.reader.host.SetLink(simnet.Link{Delay: honestDelay, Loss: 0.01, UpBitsPerSecond: plan.UpSpeed})
		w.start()
		for range 20 {
			w.search(w.reader, "other") // it learns its round trip
		}
		before := w.reader.Client().Endpoint.Stats()
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			w.Errorf("found %d posts, partial %t", len(found), partial)
		}
		const least = shard.MaxWidth * (hot.Paths + ring.Replicas)
		sent := w.reader.Client().Endpoint.Stats().PacketsSent - before.PacketsSent
		if sent > least*5/4 {
			w.Errorf("%d packets were sent, where %d would do", sent, least)
		}
	})
}

func TestALoneReaderOfManyLanesReadsTheHomeOnce(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var reads atomic.Int64
		w.corrupt(w.replicas(wordShard())[:1], countReads(wordShard(), &reads))
		saved := w.startSilentWord()
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			w.Errorf("found %d posts, partial %t", len(found), partial)
		}
		if reads.Load() != 1 {
			w.Errorf("a replica of the home was read %d times", reads.Load())
		}
	})
}

package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/transport"
)

func TestWhatAPeerSentBeforeAStopCountsForTenSeconds(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		w.tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond }
		w.grow(1)
		p := w.peers[5]
		counted := func() (bytes uint32) {
			for _, slot := range p.Client().Endpoint.SentLately() {
				bytes += slot
			}
			return bytes
		}
		time.Sleep(time.Minute)
		for _, pause := range []time.Duration{0, 11 * time.Second} {
			for _, text := range numbered("storm over the lake", 10) {
				w.save(p, api.Draft{Text: text})
			}
			must(0, p.Close())
			before := counted()
			time.Sleep(pause)
			w.start(p)
			if after := counted(); (after >= before) != (pause == 0) {
				t.Fatalf("%d bytes counted before a pause of %v, and %d after", before, pause, after)
			}
		}
	})
}

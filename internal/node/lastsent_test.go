package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/transport"
)

func (p *peer) countsAsSent() (bytes int) {
	for _, slot := range p.Client().Endpoint.SentLately() {
		bytes += int(slot)
	}
	return bytes
}

func TestWhatAPeerSentBeforeAStopCountsForTenSeconds(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		w.tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond }
		w.grow(1)
		p := w.peers[5]
		time.Sleep(time.Minute)
		for _, pause := range []time.Duration{0, 11 * time.Second} {
			for _, text := range numbered("storm over the lake", 10) {
				w.save(p, api.Draft{Text: text})
			}
			must(0, p.Close())
			before := p.countsAsSent()
			time.Sleep(pause)
			w.start(p)
			if after := p.countsAsSent(); (after >= before) != (pause == 0) {
				t.Fatalf("%d bytes counted before a pause of %v, and %d after", before, pause, after)
			}
		}
	})
}

func TestWhatAPeerSentBeforeACrashCountsForTenSeconds(t *testing.T) {
	// spare is what lies between the ceiling and 1 Mbit/s.
	const spare = 10_000
	file := filepath.Join(t.TempDir(), "sent")
	must(0, os.WriteFile(file, []byte("what a loss of power has left"), 0o600))
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		w.tune = func(cfg *node.Config) {
			cfg.UploadBitsPerSecond, cfg.SentFile = transport.DefaultUploadBitsPerSecond, file
		}
		w.grow(1)
		p := w.peers[5]
		must(0, p.Close()) // which leaves an older count in the store
		w.start(p)
		time.Sleep(time.Minute)
		for _, pause := range []time.Duration{0, 0, 11 * time.Second} {
			for _, text := range numbered("storm over the lake", 10) {
				w.save(p, api.Draft{Text: text})
			}
			before := p.countsAsSent()
			w.kill(p)
			time.Sleep(pause)
			w.start(p)
			if after := p.countsAsSent(); before < 3*spare || (after >= before-spare) != (pause == 0) {
				t.Fatalf("%d bytes counted before a crash and a pause of %v, and %d after", before, pause, after)
			}
		}
	})
}

package load_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

func countsAsSent(p *Peer) (bytes int) {
	for _, slot := range p.Client().Endpoint.SentLately() {
		bytes += int(slot)
	}
	return bytes
}

func TestWhatAPeerSentBeforeAStopCountsForTenSeconds(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond }
		w.Grow(1)
		p := w.Peers[5]
		time.Sleep(time.Minute)
		for _, pause := range []time.Duration{0, 11 * time.Second} {
			for _, text := range Numbered("storm over the lake", 10) {
				w.Save(p, api.Draft{Text: text})
			}
			Must(0, p.Close())
			before := countsAsSent(p)
			time.Sleep(pause)
			w.Start(p)
			if after := countsAsSent(p); (after >= before) != (pause == 0) {
				t.Fatalf("%d bytes counted before a pause of %v, and %d after", before, pause, after)
			}
		}
	})
}

func TestWhatAPeerSentBeforeACrashCountsForTenSeconds(t *testing.T) {
	// spare is what lies between the ceiling and 1 Mbit/s.
	const spare = 10_000
	file := filepath.Join(t.TempDir(), "sent")
	Must(0, os.WriteFile(file, []byte("what a loss of power has left"), 0o600))
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) {
			cfg.UploadBitsPerSecond, cfg.SentFile = transport.DefaultUploadBitsPerSecond, file
		}
		w.Grow(1)
		p := w.Peers[5]
		Must(0, p.Close()) // which leaves an older count in the store
		w.Start(p)
		time.Sleep(time.Minute)
		for _, pause := range []time.Duration{0, 0, 11 * time.Second} {
			for _, text := range Numbered("storm over the lake", 10) {
				w.Save(p, api.Draft{Text: text})
			}
			before := countsAsSent(p)
			w.Kill(p)
			time.Sleep(pause)
			w.Start(p)
			if after := countsAsSent(p); before < 3*spare || (after >= before-spare) != (pause == 0) {
				t.Fatalf("%d bytes counted before a crash and a pause of %v, and %d after", before, pause, after)
			}
		}
	})
}

func TestKnownBugACrashOnAFullDiskForgetsWhatWasSent(t *testing.T) {
	unwritable := filepath.Join(t.TempDir(), "missing", "sent")
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) {
			cfg.UploadBitsPerSecond, cfg.SentFile = transport.DefaultUploadBitsPerSecond, unwritable
		}
		w.Grow(1)
		p := w.Peers[5]
		for _, text := range Numbered("storm over the lake", 10) {
			w.Save(p, api.Draft{Text: text})
		}
		before := countsAsSent(p)
		w.Kill(p)
		w.Start(p)
		knownbug.Always(t, func() error {
			if after := countsAsSent(p); after < before/2 {
				return fmt.Errorf("%d bytes counted against the ceiling before a crash, and %d after", before, after)
			}
			return nil
		})
	})
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func (w *world) saysKeyInUse(p *peer) bool {
	return slices.ContainsFunc(must(p.Status(w.ctx)).Problems, func(p api.Problem) bool { return p.Code == "key_in_use" })
}

func TestACopyOfARunningPeerIsReportedUntilItStops(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		original := w.peers[3]
		clone := &peer{host: must(w.net.Add(homeLink)), disk: original.disk.Snapshot()}
		w.peers = append(w.peers, clone)
		w.start(clone)
		time.Sleep(time.Minute)
		for i := range 600 {
			if w.shows(original, api.Storing) && w.shows(clone, api.Storing) || !w.saysKeyInUse(original) && !w.saysKeyInUse(clone) {
				t.Fatalf("after %d s more, two peers with one key name no problem", i)
			}
			time.Sleep(time.Second)
		}
		w.kill(clone)
		w.comesToShow(2*time.Minute, original, api.Storing)
	})
}

func TestAPeerThatMovesOrIsRestoredHasNoCopyToReport(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		p := w.peers[3]
		backup := p.disk.Snapshot()
		for move := range 3 {
			w.kill(p)
			if p.host = must(w.net.Add(homeLink)); move == 2 {
				p.disk = backup
			}
			w.start(p)
			for range 90 {
				if time.Sleep(time.Second); w.saysKeyInUse(p) {
					t.Fatalf("after move %d the peer takes its own past for a copy", move)
				}
			}
		}
	})
}

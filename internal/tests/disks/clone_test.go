package disks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func saysKeyInUse(w *World, p *Peer) bool {
	return slices.ContainsFunc(Must(p.Status(w.Ctx)).Problems, func(p api.Problem) bool { return p.Code == "key_in_use" })
}

func TestACopyOfARunningPeerIsReportedUntilItStops(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		original := w.Peers[3]
		clone := &Peer{Host: Must(w.Net.Add(HomeLink)), Disk: original.Disk.Snapshot()}
		w.Peers = append(w.Peers, clone)
		w.Start(clone)
		time.Sleep(time.Minute)
		for i := range 600 {
			if w.Shows(original, api.Storing) && w.Shows(clone, api.Storing) || !saysKeyInUse(w, original) && !saysKeyInUse(w, clone) {
				t.Fatalf("after %d s more, two peers with one key name no problem", i)
			}
			time.Sleep(time.Second)
		}
		w.Kill(clone)
		w.ComesToShow(2*time.Minute, original, api.Storing)
	})
}

func TestAPeerThatMovesOrIsRestoredHasNoCopyToReport(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		p := w.Peers[3]
		backup := p.Disk.Snapshot()
		for move := range 3 {
			w.Kill(p)
			if p.Host = Must(w.Net.Add(HomeLink)); move == 2 {
				p.Disk = backup
			}
			w.Start(p)
			for range 90 {
				if time.Sleep(time.Second); saysKeyInUse(w, p) {
					t.Fatalf("after move %d the peer takes its own past for a copy", move)
				}
			}
		}
	})
}

package cuts_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Under a flag a stopping peer has its fellows compare their copies with its own, as did each before it.
func TestSurvivorsOnOneHostRestartQuicklyAfterARetirement(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		for port := range uint16(10) {
			addr := netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), 4000+port)
			p := &Peer{Host: Must(w.Net.AddAt(addr, simnet.Link{Delay: time.Millisecond})), Disk: simdisk.NewDisk()}
			w.Peers = append(w.Peers, p)
			w.Start(p)
		}
		w.Settle()
		w.SaveAllOverTheRing()
		left := crash(w, 5)
		w.Retire(left, w.Peers[len(left):])
		time.Sleep(70 * time.Second)
		for i, p := range left {
			for _, problem := range Must(p.Status(w.Ctx)).Problems {
				if problem.Code == "short_of_copies" {
					t.Errorf("peer %d says %v", i, problem)
				}
			}
			if took := shutDown(w, left[i:i+1], false); took > 5*time.Second {
				t.Errorf("peer %d took %v to stop", i, took)
			}
			w.Start(p)
			time.Sleep(10 * time.Second)
		}
	})
}

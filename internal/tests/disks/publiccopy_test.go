package disks_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// startInSubnet uses an address that counts as public, and exists only in the simulated network.
func startInSubnet(w *World, subnet byte, disk *simdisk.Disk) *Peer {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 20, subnet, 1}), 7707)
	p := &Peer{Host: Must(w.Net.AddAt(addr, HomeLink)), Disk: disk}
	w.Peers = append(w.Peers, p)
	w.Start(p)
	return p
}

// A silent neighbour keeps the copy in its original's place until it has caught up.
// Its acknowledgement would be one of three.
func TestACopyThatWaitsToLeaveItsPlaceSavesNoPostAsACutBegins(t *testing.T) {
	for after := 2500 * time.Millisecond; after < 12*time.Second; after += time.Second {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
				for subnet := range byte(5) {
					startInSubnet(w, subnet, simdisk.NewDisk())
				}
				w.Settle()
				time.Sleep(time.Minute)
				neighbour, original := w.Peers[1], w.Peers[2]
				Offline(neighbour, true)
				clone := startInSubnet(w, 100, original.Disk.Snapshot())
				time.Sleep(after)
				w.Part(w.Peers[:3], w.Peers[3:])
				Offline(neighbour, false)
				post := Must(clone.Publish(w.Ctx, api.Draft{Text: "storm"}))
				if time.Sleep(Due); post.State == api.Saved {
					w.NeverWrong(time.Minute, w.Peers[:1], []api.Receipt{post})
				}
			})
		})
	}
}

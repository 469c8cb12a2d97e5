package disks_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// On a private network a place follows from the key alone, so nothing keeps a post's copies apart.
func TestKnownBugThreePeersOnOneMachineSaveAPost(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		machine := netip.MustParseAddr("10.200.0.1")
		for port := range uint16(3) {
			p := &Peer{Host: Must(w.Net.AddAt(netip.AddrPortFrom(machine, 7000+port), HomeLink)), Disk: simdisk.NewDisk()}
			w.Peers = append(w.Peers, p)
			w.Start(p)
		}
		w.Settle()
		post := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: "beacon"}))
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if Must(w.Peers[0].Receipt(w.Ctx, post.ID)).State == api.Saved {
				return errors.New("a post is called saved, though one machine has all of its copies")
			}
			return nil
		})
	})
}

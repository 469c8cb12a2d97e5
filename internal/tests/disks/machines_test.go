package disks_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// shareMachine starts peers at one private address.
func shareMachine(w *World, peers uint16) {
	for port := range peers {
		host := Must(w.Net.AddAt(netip.AddrPortFrom(netip.MustParseAddr("10.200.0.1"), 7000+port), HomeLink))
		p := &Peer{Host: host, Disk: simdisk.NewDisk()}
		w.Peers = append(w.Peers, p)
		w.Start(p)
	}
	w.Settle()
}

func TestThreePeersOnOneMachineAreNotAllThatSaveAPost(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		shareMachine(w, 3)
		w.Grow(2)
		time.Sleep(time.Minute)
		others := w.Peers[3:]
		var ids []string
		for _, p := range others {
			ids = append(ids, Must(p.Status(w.Ctx)).Peer)
		}
		for i := range 10 {
			receipt := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: fmt.Sprint("ferry", i)}))
			for _, shard := range receipt.Shards {
				isApart := slices.ContainsFunc(shard.Acked, func(id string) bool { return slices.Contains(ids, id) })
				if receipt.State != api.Saved || !isApart {
					t.Errorf("a post is %s, and %q has reached another machine: %v", receipt.State, shard.Term, isApart)
				}
			}
		}

		for _, p := range others {
			Offline(p, true)
		}
		post := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: "beacon"}))
		if post.State != api.Pending {
			t.Errorf("a post is %s, though one machine has all of its copies", post.State)
		}
		time.Sleep(time.Minute) // the others are evicted, which leaves a network of one machine
		if state := Must(w.Peers[0].Receipt(w.Ctx, post.ID)).State; state != api.Saved {
			t.Errorf("after a minute the post is %s", state)
		}
	})
}

func TestANetworkOnOnePrivateAddressSaves(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		shareMachine(w, 5)
		if state := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: "beacon"})).State; state != api.Saved {
			t.Errorf("the post is %s", state)
		}
	})
}

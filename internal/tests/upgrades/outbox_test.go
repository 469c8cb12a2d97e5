package upgrades_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// testdata/make-outbox tells the story of these folders.
func TestTheLaterReleasesPendingWritesAreSaved(t *testing.T) {
	for _, ordinal := range []string{"second", "third", "fourth", "fifth", "sixth"} {
		release := ordinal + "-release"
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			unpack("testdata/"+release+".tar.gz", dir)
			receipts := printed[api.Receipt](dir, "receipts.jsonl")
			kept, waiting, afterItsPurge := receipts[0], receipts[4], receipts[5]
			synctest.Test(t, func(t *testing.T) {
				w, ahead := NewWorld(t, 0, 0), time.Until(kept.Time.Add(time.Hour))
				for i := range 3 {
					addr := netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:2310", i))
					host := Must(w.Net.AddAt(addr, simnet.Link{Delay: 5 * time.Millisecond}))
					running := Must(node.Start(w.Ctx, node.Config{
						Store: Must(store.Open(filepath.Join(dir, fmt.Sprint(i), "store.db"), store.Options{})),
						Conn:  host.Listen(), Wall: func() time.Time { return time.Now().Add(ahead) },
					}))
					w.Peers = append(w.Peers, &Peer{Node: running, Host: host, Disk: simdisk.NewDisk(), Up: true})
				}
				w.Settle()
				if release == "second-release" { // which did not note whether a purge that was polled had ended
					Must(w.Peers[0].Confirm(w.Ctx, w.ExpectHeld(w.Peers[0], api.ByCopy)[0].ID))
				}
				for _, write := range Must(w.Peers[0].Pending(w.Ctx)) {
					if write.Held == api.ByOffline {
						Must(w.Peers[0].Confirm(w.Ctx, write.ID))
					}
				}
				w.Drain(w.Peers[0])
				time.Sleep(Due)
				w.Expect("storm", kept, waiting, afterItsPurge)
				if found := Must(w.Peers[1].People(w.Ctx, api.Request{Query: "egret"})); len(found.Results) != 1 {
					t.Errorf("the pending profile: %+v", found)
				}
				if ordinal == "sixth" {
					expectEditsAndFollows(w, kept)
				}
				if ordinal == "fifth" || ordinal == "sixth" {
					list := Must(w.Peers[1].FollowMutes(w.Ctx, "", Must(w.Peers[0].Post(w.Ctx, kept.ID)).Results[0].Author, true))
					if own := Must(w.Peers[0].Muted(w.Ctx)); len(own) != 20 || !slices.Equal(list.Keys, own) {
						t.Errorf("it has muted %q, and its list has %q", own, list.Keys)
					}
				}
			})
		})
	}
}

func expectEditsAndFollows(w *World, edited api.Receipt) {
	w.Expect("corrected", edited)
	w.Expect("kept")
	w.Expect("picnik")
	if found := w.FindAll(w.Peers[1], "picnic noon", 50); len(found) != 1 {
		w.T.Errorf("the saved edit is found %d times", len(found))
	}
	want := []string{fmt.Sprintf("%064x", 31)}
	if follows := Must(w.Peers[0].Follows(w.Ctx, "")); !slices.Equal(follows.Keys, want) {
		w.T.Errorf("it follows %q", follows.Keys)
	}
}

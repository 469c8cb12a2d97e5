package upgrades_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// testdata/make-lanes made these folders. Before 4fead28f, hand-overs had no seals and lanes were never folded.
func TestEachReleasesHandoversOpenWholeAndPassToNewcomers(t *testing.T) {
	for _, release := range []string{"8135c49", "e1afeaa", "4aacf34", "4fead28f", "4fead28f-folded", "4df89760-folded"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			unpack("testdata/lanes-"+release+".tar.gz", dir)
			synctest.Test(t, func(t *testing.T) { replaceUpgradedPeers(t, dir, strings.HasSuffix(release, "folded")) })
		})
	}
}

func replaceUpgradedPeers(t *testing.T, dir string, folded bool) {
	const upgraded, newcomers = 3, 5
	posts := printed[api.Receipt](dir, "receipts.jsonl")
	w, ahead := NewWorld(t, 0, 0), time.Until(posts[0].Time.Add(time.Hour))
	for i := range upgraded + newcomers {
		addr := netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 25100+i))
		p := &Peer{Host: Must(w.Net.AddAt(addr, simnet.Link{Delay: time.Millisecond})), Disk: simdisk.NewDisk(), Up: true}
		cfg := node.Config{Conn: p.Host.Listen(), Wall: func() time.Time { return time.Now().Add(ahead) }}
		if i < upgraded {
			cfg.Store = Must(store.Open(filepath.Join(dir, fmt.Sprint(i), "store.db"), store.Options{}))
			if n, closed := entriesInLanes(cfg.Store); n < len(posts)/2 || folded && closed == 0 {
				t.Fatalf("only %d entries lie in lanes, and %d lanes are closed", n, closed)
			}
		} else {
			w.Settle()
			cfg.Store, cfg.Join = p.Disk.Open(), []netip.AddrPort{w.Peers[0].Host.Addr()}
		}
		p.Node = Must(node.Start(w.Ctx, cfg))
		w.Peers = append(w.Peers, p)
	}
	w.Settle()
	for _, p := range w.Peers[:upgraded] {
		w.Kill(p)
		time.Sleep(time.Minute)
	}
	w.Expect("flare", posts...)
}

func entriesInLanes(st store.Store) (n, closures int) {
	Must(0, st.View(func(tx store.Reader) error {
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if shard.Value(value).Shard(0).LaneBits > 0 {
				n++
			}
			_, id := shard.SplitKey(key)
			if h, _ := shard.HandoverOf(id); h.IsClosure() {
				closures++
			}
			return true
		})
		return nil
	}))
	return n, closures
}

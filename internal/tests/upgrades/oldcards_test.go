package upgrades_test

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAnUpgradedNetworkDeniesNoPostWhileItsCardsAreOwed(t *testing.T) { fetchAfterUpgrade(t, 0) }

func TestPeersThatJoinAnUpgradedNetworkDenyNoPostWhileItsCardsAreOwed(t *testing.T) {
	fetchAfterUpgrade(t, 17)
}

func fetchAfterUpgrade(t *testing.T, newcomers int) {
	const upgraded = 7
	t.Parallel()
	dir := t.TempDir()
	unpack("testdata/first-release.tar.gz", dir)
	post := printed[api.Receipt](dir, "receipts.jsonl")[0]
	synctest.Test(t, func(t *testing.T) {
		w, ahead := NewWorld(t, 0, 0), time.Until(post.Time.Add(time.Hour))
		var takesCards atomic.Bool
		// This stands for a backlog of thousands.
		holdCards := func(_ context.Context, _ uint8, _ peerid.Peer, request any, serve func() (any, error)) (any, error) {
			if write, ok := request.(wire.Request[wire.Write]); ok && posting.KindOf(write.Body.Record) == posting.Card && !takesCards.Load() {
				return wire.Reply[wire.Written]{}, transport.ErrBusy
			}
			return serve()
		}
		for i := range upgraded + newcomers {
			addr := netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 17100+i))
			p := &Peer{Host: Must(w.Net.AddAt(addr, simnet.Link{Delay: 5 * time.Millisecond})), Disk: simdisk.NewDisk(), Up: true}
			cfg := node.Config{Conn: p.Host.Listen(), Wall: func() time.Time { return time.Now().Add(ahead) }, Intercept: holdCards}
			if i < upgraded {
				cfg.Store = Must(store.Open(filepath.Join(dir, fmt.Sprint(i), "store.db"), store.Options{}))
			} else {
				cfg.Store, cfg.Join = p.Disk.Open(), []netip.AddrPort{w.Peers[0].Host.Addr()}
			}
			p.Node = Must(node.Start(w.Ctx, cfg))
			w.Peers = append(w.Peers, p)
		}
		w.Settle()
		for range 10 {
			if answer := Must(w.Peers[3].Post(w.Ctx, post.ID)); len(answer.Results) == 0 && !answer.Partial {
				t.Fatal("a whole answer lacks the post")
			}
			time.Sleep(time.Second)
		}
		takesCards.Store(true)
		w.Eventually("the post is found, and an unknown one surely is not", func() bool {
			return len(Must(w.Peers[3].Post(w.Ctx, post.ID)).Results) == 1 && !Must(w.Peers[3].Post(w.Ctx, posting.FirstAt(1).String())).Partial
		})
	})
}

// They are most of every range's replicas, so the first holders' word is never the median.
func TestAThrongOfNewcomersDoesNotEndTheMigrationWhileCardsAreOwed(t *testing.T) {
	Long(t)
	fetchAfterUpgrade(t, 40)
}

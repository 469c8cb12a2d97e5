package node_test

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
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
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
		w, ahead := newWorld(t, 0, 0), time.Until(post.Time.Add(time.Hour))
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
			p := &peer{host: must(w.net.AddAt(addr, simnet.Link{Delay: 5 * time.Millisecond})), disk: simdisk.NewDisk(), up: true}
			cfg := node.Config{Conn: p.host.Listen(), Wall: func() time.Time { return time.Now().Add(ahead) }, Intercept: holdCards}
			if i < upgraded {
				cfg.Store = must(store.Open(filepath.Join(dir, fmt.Sprint(i), "store.db"), store.Options{}))
			} else {
				cfg.Store, cfg.Join = p.disk.Open(), []netip.AddrPort{w.peers[0].host.Addr()}
			}
			p.Node = must(node.Start(w.ctx, cfg))
			w.peers = append(w.peers, p)
		}
		w.settle()
		for range 10 {
			if answer := must(w.peers[3].Post(w.ctx, post.ID)); len(answer.Results) == 0 && !answer.Partial {
				t.Fatal("a whole answer lacks the post")
			}
			time.Sleep(time.Second)
		}
		takesCards.Store(true)
		w.eventually("the post is found, and an unknown one surely is not", func() bool {
			return len(must(w.peers[3].Post(w.ctx, post.ID)).Results) == 1 && !must(w.peers[3].Post(w.ctx, posting.FirstAt(1).String())).Partial
		})
	})
}

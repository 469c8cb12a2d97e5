package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

func TestAnIdleClientOutlivesAllThreeMembers(t *testing.T) {
	inWorld(t, 3, 1000, func(t *testing.T, w *world) {
		members, seed := w.peers, w.peers[2]
		w.save(seed, api.Draft{Text: "beacon"})
		running, restarted := w.phone(), w.phone()
		time.Sleep(10 * time.Minute)
		for _, old := range members {
			w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed.host.Addr()} }
			seed = w.add()
			w.eventually("it stores", func() bool { return must(seed.Status(w.ctx)).Role == api.Storing })
			w.kill(old)
		}
		time.Sleep(time.Minute)
		w.tune = clientOnly
		w.restart(restarted)
		time.Sleep(due)
		for _, phone := range []*peer{running, restarted} {
			if answer := must(phone.Search(w.ctx, api.Request{Query: "beacon"})); len(answer.Results) != 1 {
				t.Errorf("%d results, partial %v", len(answer.Results), answer.Partial)
			}
		}
	})
}

package addresses_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestAnIdleClientOutlivesAllThreeMembers(t *testing.T) {
	InWorld(t, 3, 1000, func(t *testing.T, w *World) {
		members, seed := w.Peers, w.Peers[2]
		w.Save(seed, api.Draft{Text: "beacon"})
		running, restarted := w.Phone(), w.Phone()
		time.Sleep(10 * time.Minute)
		for _, old := range members {
			w.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed.Host.Addr()} }
			seed = w.Add()
			w.Eventually("it stores", func() bool { return Must(seed.Status(w.Ctx)).Role == api.Storing })
			w.Kill(old)
		}
		time.Sleep(time.Minute)
		w.Tune = ClientOnly
		w.Restart(restarted)
		time.Sleep(Due)
		for _, phone := range []*Peer{running, restarted} {
			if answer := Must(phone.Search(w.Ctx, api.Request{Query: "beacon"})); len(answer.Results) != 1 {
				t.Errorf("%d results, partial %v", len(answer.Results), answer.Partial)
			}
		}
	})
}

package addresses_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// RFC 4787 recommends that a NAT keep a mapping for five minutes.
func TestPeersBehindANATWithALongMemoryNeverStore(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(12)
		var hidden []*Peer
		for _, addr := range []string{"10.1.1.1:7707", "10.1.2.1:7707", "10.1.3.1:7707", "10.1.4.1:7707"} {
			hidden = append(hidden, addAt(w, addr, simnet.Link{Delay: HomeLink.Delay, NAT: true, NATMemory: 5 * time.Minute}))
		}
		for began := time.Now(); time.Since(began) < 20*time.Minute; time.Sleep(5 * time.Second) {
			for _, p := range hidden {
				if role := Must(p.Status(w.Ctx)).Role; role != api.Client {
					t.Fatalf("after %v one is %s", time.Since(began), role)
				}
			}
		}
	})
}

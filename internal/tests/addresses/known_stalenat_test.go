package addresses_test

import (
	"errors"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// entryLife is how long Linux's NAT keeps an entry for UDP that has been answered.
const entryLife = 2 * time.Minute

// staleNAT gives what a socket sends to one partner its router's former address, for as long as it keeps sending.
type staleNAT struct {
	Roaming
	mu              sync.Mutex
	former, partner netip.AddrPort
	used            time.Time
}

func (s *staleNAT) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	s.mu.Lock()
	former, isStale := s.former, to == s.partner && time.Since(s.used) < entryLife
	if isStale {
		s.used = time.Now()
	}
	s.mu.Unlock()
	if !isStale {
		return s.Roaming.WriteToUDPAddrPort(buf, to)
	}
	s.Current.Load().WriteAs(former, buf, to)
	return len(buf), nil
}

// Each router has had a packet from the other's new address to its own old one, which has since died.
func TestKnownBugTwoRoutersThatKeepTheirOldAddressesStayApart(t *testing.T) {
	var nats []*staleNAT
	InEmptyWorld(t, func(cfg *node.Config) {
		nat := &staleNAT{}
		nat.Current.Store(cfg.Conn.(*simnet.Conn))
		cfg.Conn, nats = nat, append(nats, nat)
	}, func(t *testing.T, w *World) {
		foundIn(w, "198.20", 3)
		w.SavePosts(1)
		for _, i := range []int{1, 2} {
			nat, mover := nats[i], w.Peers[i]
			nat.mu.Lock()
			nat.former, nat.partner, nat.used = mover.Host.Addr(), newSubnet(3-i), time.Now()
			nat.mu.Unlock()
			mover.Host = Must(w.Net.AddAt(newSubnet(i), HomeLink))
			Must(0, nat.Current.Swap(mover.Host.Listen()).Close())
		}
		time.Sleep(time.Minute)
		post := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: "ferry"}))
		time.Sleep(10 * time.Minute)
		knownbug.Always(t, func() error {
			if Must(w.Peers[0].Receipt(w.Ctx, post.ID)).State != api.Saved {
				return errors.New("with all three running and reachable, a post is pending for ten minutes")
			}
			return nil
		})
	})
}

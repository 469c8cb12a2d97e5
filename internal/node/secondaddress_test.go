package node_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
)

// twoHomed is a socket on two addresses of one host. Its requests leave from the first.
type twoHomed struct {
	*simnet.Conn
	second   *simnet.Conn
	arrivals chan arrival
	closed   chan struct{}
}

type arrival struct {
	data  []byte
	local netip.Addr
	from  netip.AddrPort
}

func listenAtBoth(first, second *simnet.Conn) *twoHomed {
	c := &twoHomed{first, second, make(chan arrival), make(chan struct{})}
	for _, conn := range []*simnet.Conn{first, second} {
		go func() {
			for {
				buf := make([]byte, 2048)
				n, from, err := conn.ReadFromUDPAddrPort(buf)
				if err != nil {
					return
				}
				select {
				case c.arrivals <- arrival{buf[:n], addressOf(conn), from}:
				case <-c.closed:
				}
			}
		}()
	}
	return c
}

func addressOf(conn *simnet.Conn) netip.Addr {
	return netip.MustParseAddrPort(conn.LocalAddr().String()).Addr()
}

func (c *twoHomed) ReadAt(buf []byte) (int, netip.Addr, netip.AddrPort, error) {
	select {
	case a := <-c.arrivals:
		return copy(buf, a.data), a.local, a.from, nil
	case <-c.closed:
		return 0, netip.Addr{}, netip.AddrPort{}, net.ErrClosed
	}
}

func (c *twoHomed) WriteAt(buf []byte, local netip.Addr, to netip.AddrPort) (int, error) {
	if local == addressOf(c.second) {
		return c.second.WriteToUDPAddrPort(buf, to)
	}
	return c.WriteToUDPAddrPort(buf, to)
}

func (c *twoHomed) Close() error {
	close(c.closed)
	_ = c.second.Close() // it cannot fail
	return c.Conn.Close()
}

// Its requests are never seen at the address that it advertises, but knocks have reached it there.
func TestARunningPeerLosesItsSecondAddressWhileTwoOfFiveAreDown(t *testing.T) {
	overDays(t, 4, 0, func(_ *testing.T, c *calendar) {
		floating := must(c.net.Add(homeLink))
		c.tune = func(cfg *node.Config) {
			c.setClock(cfg)
			cfg.Conn, cfg.Advertise = listenAtBoth(cfg.Conn.(*simnet.Conn), floating.Listen()), floating.Addr()
		}
		c.grow(1)
		time.Sleep(time.Minute)
		c.killAll(c.peers[2:4])
		time.Sleep(time.Minute)
		floating.SetState(simnet.Asleep)
		time.Sleep(time.Minute)
		c.saveAllOverTheRing()(c.peers[0])
	})
}

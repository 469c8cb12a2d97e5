package world

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Offline cuts a peer's link, or restores it.
func Offline(p *Peer, is bool) {
	link := p.Host.Link()
	if link.Loss = 0; is {
		link.Loss = 1
	}
	p.Host.SetLink(link)
}

// Roaming is a socket whose address changes under it.
type Roaming struct{ Current atomic.Pointer[simnet.Conn] }

// ReadFromUDPAddrPort reads from the current socket.
func (r *Roaming) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	for {
		conn := r.Current.Load()
		if n, from, err := conn.ReadFromUDPAddrPort(buf); err == nil || r.Current.Load() == conn {
			return n, from, err
		}
	}
}

// WriteToUDPAddrPort sends from the current socket.
func (r *Roaming) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	return r.Current.Load().WriteToUDPAddrPort(buf, to)
}

// LocalAddr is the current address.
func (r *Roaming) LocalAddr() net.Addr { return r.Current.Load().LocalAddr() }

// Close closes the current socket.
func (r *Roaming) Close() error { return r.Current.Load().Close() }

// HomeLink is an ordinary link.
var HomeLink = simnet.Link{Delay: 10 * time.Millisecond, Loss: 0.005}

// SetNAT puts a peer behind a NAT, or takes it out.
func SetNAT(p *Peer, on bool) {
	link := p.Host.Link()
	link.NAT = on
	p.Host.SetLink(link)
}

// Part cuts two groups off from each other.
func (w *World) Part(one, other []*Peer) (heal func()) {
	var sides [2][]netip.AddrPort
	for i, side := range [][]*Peer{one, other} {
		for _, p := range side {
			sides[i] = append(sides[i], p.Host.Addr())
		}
	}
	return w.Net.Cut(sides[0], sides[1])
}

// Ignoring has every peer ignore the writes and offers that are meant for a word, while it says so. It counts those.
type Ignoring struct {
	mu      sync.Mutex
	words   []shard.Shard
	Ignored atomic.Int64
}

// Only sets the words to ignore.
func (i *Ignoring) Only(words ...string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.words = nil
	for _, word := range words {
		i.words = append(i.words, shard.Word(word).Shard)
	}
}

// Tune makes a peer ignore them.
func (i *Ignoring) Tune(cfg *node.Config) {
	cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
		var to shard.Shard
		switch request := request.(type) {
		case wire.Request[wire.Write]:
			to = request.Body.Shard
		case wire.Request[wire.Offer]:
			to = request.Body.Shard
		}
		i.mu.Lock()
		ignores := slices.Contains(i.words, to)
		i.mu.Unlock()
		if ignores {
			i.Ignored.Add(1)
		}
		if ignores || code == wire.AppealMethod.Code {
			return nil, transport.ErrSilent
		}
		return next()
	}
}

// CutOff parts a few peers from the others.
func (w *World) CutOff(few []*Peer, others ...*Peer) (heal func()) {
	var sides [2][]netip.AddrPort
	for _, p := range slices.Concat(w.Peers, others) {
		side := &sides[0]
		if slices.Contains(few, p) {
			side = &sides[1]
		}
		*side = append(*side, p.Host.Addr())
	}
	return w.Net.Cut(sides[0], sides[1])
}

// InterceptAll restarts every peer behind f, which is also told the peer that serves.
func (w *World) InterceptAll(f func(code uint8, at string, from peerid.ID, request any, next func() (any, error)) (any, error)) {
	w.RestartAll(func(cfg *node.Config) {
		at := cfg.Conn.LocalAddr().String()
		cfg.Intercept = func(_ context.Context, code uint8, from peerid.Peer, request any, next func() (any, error)) (any, error) {
			return f(code, at, from.ID, request, next)
		}
	})
}

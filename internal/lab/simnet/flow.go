package simnet

import (
	"sync"
	"sync/atomic"
	"time"
)

// minOutage is how long all of a machine's datagrams must be missing to show a cut. Starvation loses some of them.
const minOutage = 5 * time.Second

// flow counts the datagrams to and from one machine. They are numbered, so the receiver can tell how many it lacks.
type flow struct {
	sent atomic.Uint32

	mu                     sync.Mutex
	first                  uint32
	last                   stamp
	received, cut, outages int64
}

func (f *flow) receive(s stamp) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.received++; f.received == 1 {
		f.first, f.last = s.number, s // this machine may have come late
	}
	f.first = min(f.first, s.number)
	if s.number <= f.last.number {
		return
	}
	silence := time.Duration(int32(s.left-f.last.left)) * time.Microsecond
	if missing := int64(s.number-f.last.number) - 1; missing > 0 && silence >= minOutage {
		f.cut, f.outages = f.cut+missing, f.outages+1
	}
	f.last = s
}

// Datagrams counts the real ones that were Sent to a machine and those of them that were Lost, both outside Outages.
type Datagrams struct{ Sent, Lost, Outages int64 }

// Datagrams counts this machine's.
func (n *Network) Datagrams() (d Datagrams) {
	if n.trunks == nil {
		return d
	}
	for i := range n.trunks.flows {
		f := &n.trunks.flows[i]
		if f.mu.Lock(); f.received > 0 {
			sent := max(f.received, int64(f.last.number-f.first)+1-f.cut) // a machine that restarts numbers them anew
			d = Datagrams{d.Sent + sent, d.Lost + sent - f.received, d.Outages + f.outages}
		}
		f.mu.Unlock()
	}
	return d
}

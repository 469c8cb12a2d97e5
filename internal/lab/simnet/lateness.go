package simnet

import "time"

// VeryLate is the lateness from which a packet counts in Lateness.Very.
const VeryLate = 20 * time.Millisecond

// Lateness is how long packets waited for the machine: in a socket, for their reader's timer, and while it
// queued for a core. It leaves out the wait behind earlier packets, which a peer with a core of its own has too.
type Lateness struct {
	Packets, Very int64
	Sum           time.Duration
}

// add takes a packet that has been read. Its wait in a socket is already in the sum.
func (l *Lateness) add(inSocket, late time.Duration) {
	l.Packets++
	if l.Sum += late; inSocket+late >= VeryLate {
		l.Very++
	}
}

// Since covers the packets that were read after an earlier reading.
func (l Lateness) Since(before Lateness) Lateness {
	return Lateness{l.Packets - before.Packets, l.Very - before.Very, l.Sum - before.Sum}
}

// Mean is zero if there were no packets.
func (l Lateness) Mean() time.Duration { return l.Sum / time.Duration(max(1, l.Packets)) }

// Lateness covers every packet that the network's hosts have read.
func (n *Network) Lateness() Lateness {
	n.mu.RLock()
	defer n.mu.RUnlock()
	var all Lateness
	for _, h := range n.hosts {
		h.mu.Lock()
		all = Lateness{all.Packets + h.late.Packets, all.Very + h.late.Very, all.Sum + h.late.Sum}
		h.mu.Unlock()
	}
	return all
}

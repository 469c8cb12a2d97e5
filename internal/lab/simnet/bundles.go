package simnet

import (
	"encoding/binary"
	"sync"
	"time"
)

// A datagram costs far more than its bytes, even within a machine. So packets for one machine spend the
// first of their link's delay waiting for each other, and the receiver holds them that much less.
const (
	// bundleWait is shorter than nearly every access delay. A packet with less to spare does not wait.
	bundleWait     = 5 * time.Millisecond
	maxBundleBytes = 8000
)

// A datagram is some packets, each after its label, and then a stamp of three numbers of four bytes.
type stamp struct {
	machine, number uint32
	left            uint32 // microseconds on that machine's clock
}

const stampBytes = 12

func (s stamp) append(packets []byte) []byte {
	for _, field := range [...]uint32{s.machine, s.number, s.left} {
		packets = binary.BigEndian.AppendUint32(packets, field)
	}
	return packets
}

// label is six numbers of four bytes. Its times are in microseconds.
type label struct {
	sender, receiver uint32
	delay            uint32 // that the sender's link adds
	sending          uint32 // the part of that which bytes cause
	sent             uint32 // on the sender's clock
	length           uint32
}

const labelBytes = 24

func appendPacket(datagram []byte, l label, payload []byte) []byte {
	for _, field := range [...]uint32{l.sender, l.receiver, l.delay, l.sending, l.sent, uint32(len(payload))} {
		datagram = binary.BigEndian.AppendUint32(datagram, field)
	}
	return append(datagram, payload...)
}

func stampOf(datagram []byte) (stamp, bool) {
	if len(datagram) < stampBytes {
		return stamp{}, false
	}
	field := func(at int) uint32 { return binary.BigEndian.Uint32(datagram[len(datagram)-stampBytes+at:]) }
	return stamp{field(0), field(4), field(8)}, true
}

// eachPacket visits a datagram's packets, each with what is left of its sender's delay.
func eachPacket(datagram []byte, visit func(l label, payload []byte, delay time.Duration)) {
	s, _ := stampOf(datagram)
	for len(datagram) >= labelBytes+stampBytes {
		field := func(at int) uint32 { return binary.BigEndian.Uint32(datagram[at:]) }
		l := label{field(0), field(4), field(8), field(12), field(16), field(20)}
		if datagram = datagram[labelBytes:]; uint64(l.length) > uint64(len(datagram)-stampBytes) {
			return
		}
		visit(l, datagram[:l.length], (time.Duration(l.delay)-time.Duration(s.left-l.sent))*time.Microsecond)
		datagram = datagram[l.length:]
	}
}

// bundle is the packets that wait to go to one machine.
type bundle struct {
	mu      sync.Mutex
	packets []byte
}

// join adds a packet to one of its machine's bundles.
func (t *trunks) join(machine int, l label, payload []byte) {
	i := machine*t.lanes + t.trunkOf(int(l.sender))%t.lanes
	b := &t.bundles[i]
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.packets = appendPacket(b.packets, l, payload); len(b.packets) > maxBundleBytes-labelBytes-MTU-stampBytes {
		t.flush(i)
	}
}

// flush needs the bundle's lock.
func (t *trunks) flush(i int) {
	if b := &t.bundles[i]; len(b.packets) > 0 {
		t.write(b.packets, i%len(t.sockets), i/t.lanes, (t.Machine*t.lanes+i%t.lanes)%len(t.sockets))
		b.packets = b.packets[:0]
	}
}

func (t *trunks) flushUntilClosed() {
	ticker := time.NewTicker(bundleWait)
	defer ticker.Stop()
	for {
		select {
		case <-t.closed:
			return
		case <-ticker.C:
		}
		for i := range t.bundles {
			t.bundles[i].mu.Lock()
			t.flush(i)
			t.bundles[i].mu.Unlock()
		}
	}
}

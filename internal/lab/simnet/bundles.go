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

// A datagram is some packets, each after its label, and then the microseconds on the sender's clock.
const stampBytes = 4

// label is five numbers of four bytes. Its times are in microseconds.
type label struct {
	sender, receiver uint32
	delay            uint32 // that the sender's link adds
	sent             uint32 // on the sender's clock
	length           uint32
}

const labelBytes = 20

func appendPacket(datagram []byte, l label, payload []byte) []byte {
	for _, field := range [...]uint32{l.sender, l.receiver, l.delay, l.sent, uint32(len(payload))} {
		datagram = binary.BigEndian.AppendUint32(datagram, field)
	}
	return append(datagram, payload...)
}

// stampOf returns the microseconds on the sender's clock at which a datagram left.
func stampOf(datagram []byte) uint32 {
	return binary.BigEndian.Uint32(datagram[len(datagram)-stampBytes:])
}

// eachPacket visits a datagram's packets, each with what is left of its sender's delay.
func eachPacket(datagram []byte, visit func(l label, payload []byte, delay time.Duration)) {
	for len(datagram) >= labelBytes+stampBytes {
		field := func(at int) uint32 { return binary.BigEndian.Uint32(datagram[at:]) }
		l, left := label{field(0), field(4), field(8), field(12), field(16)}, stampOf(datagram)
		if datagram = datagram[labelBytes:]; uint64(l.length) > uint64(len(datagram)-stampBytes) {
			return
		}
		visit(l, datagram[:l.length], (time.Duration(l.delay)-time.Duration(left-l.sent))*time.Microsecond)
		datagram = datagram[l.length:]
	}
}

// bundle is the packets that wait to go to one machine.
type bundle struct {
	mu      sync.Mutex
	packets []byte
}

// join adds a packet to its machine's bundle.
func (t *trunks) join(machine int, l label, payload []byte) {
	b := &t.bundles[machine]
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.packets = appendPacket(b.packets, l, payload); len(b.packets) > maxBundleBytes-labelBytes-MTU-stampBytes {
		t.flush(machine)
	}
}

// flush needs the bundle's lock.
func (t *trunks) flush(machine int) {
	if b := &t.bundles[machine]; len(b.packets) > 0 {
		t.write(b.packets, machine%len(t.sockets), t.port(machine, t.Machine%len(t.sockets)))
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
		for machine := range t.bundles {
			t.bundles[machine].mu.Lock()
			t.flush(machine)
			t.bundles[machine].mu.Unlock()
		}
	}
}

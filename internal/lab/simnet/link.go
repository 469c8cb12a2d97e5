package simnet

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// MTU is the largest packet that a link carries, headers included.
	MTU = 1280
	// HeaderBytes is what IPv4 and UDP add to a payload.
	HeaderBytes = 28

	// DefaultQueue is how long a packet may wait for a busy link.
	DefaultQueue = 200 * time.Millisecond
	// NATMemory is how long a NAT lets in packets from an address that it sent to.
	NATMemory = 30 * time.Second

	// maxReorder is the longest extra delay of a reordered or repeated packet.
	maxReorder = 200 * time.Millisecond
)

// Link describes one host's access link. The zero Link is instant and perfect.
type Link struct {
	// Delay is the one-way access delay. A path crosses two links.
	Delay time.Duration
	// Loss, Duplicate and Reorder are the shares, from 0 to 1, of the packets
	// sent by this host that are dropped, delivered twice and held back.
	Loss, Duplicate, Reorder float64
	// UpBitsPerSecond and DownBitsPerSecond limit the link; 0 means no limit.
	UpBitsPerSecond, DownBitsPerSecond int
	// Queue bounds the wait for a busy link; 0 means DefaultQueue.
	Queue time.Duration
	// NAT lets in only packets from addresses sent to within NATMemory.
	NAT bool
	// NATMemory, if set, replaces the usual one.
	NATMemory time.Duration
}

// LogNormalDelay draws an access delay with the given median.
func LogNormalDelay(rng *rand.Rand, median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*rng.NormFloat64()))
}

func (l *Link) queue() time.Duration {
	if l.Queue == 0 {
		return DefaultQueue
	}
	return l.Queue
}

// wireTime is how long a payload occupies a link of the given speed.
func wireTime(payload, bitsPerSecond int) time.Duration {
	if bitsPerSecond == 0 {
		return 0
	}
	return time.Duration(payload+HeaderBytes) * 8 * time.Second / time.Duration(bitsPerSecond)
}

// pipe is one direction of a link: it sends one packet at a time.
type pipe struct{ freeAt time.Duration }

// book reserves the pipe for a packet that reaches it at now, and returns when
// its turn starts. It reports false if the queue is full.
func (p *pipe) book(now, occupies, queue time.Duration) (time.Duration, bool) {
	start := max(now, p.freeAt)
	if start-now > queue {
		return 0, false
	}
	p.freeAt = start + occupies
	return start, true
}

package plan

import (
	"iter"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// ThinSpeed is the upload of a thin link, in bits a second.
const ThinSpeed = 128_000

const burstSpeed = 1_000_000

// Task is the one thing that a client does, so that its link shows what that costs. It has no other traffic or fault.
type Task uint8

// The tasks. A run with phones has a client for each but the last.
const (
	NoTask Task = iota
	Idle
	WatchNothing
	WatchAuthors
	PostInBursts
	// Extra sends the untimed load of a sampled run.
	Extra
)

// drawDevices chooses the phones, the peers that never nap, and the bad links.
func (p *Plan) drawDevices() {
	s, rng, task := &p.Settings, p.Rand("devices", 0), Idle
	for i := range p.Peers {
		peer := &p.Peers[i]
		if s.Phones > 0 && task <= PostInBursts && peer.isPlainClient() {
			if peer.Task = task; task == PostInBursts {
				peer.Link.UpBitsPerSecond, peer.Link.Queue = burstSpeed, time.Second
			}
			task++
			continue
		}
		peer.Phone = peer.Link.NAT && rng.Float64()*s.NAT < s.Phones
		peer.Sleepless = !peer.Link.NAT && rng.Float64() < s.Sleepless
		switch draw := rng.Float64(); {
		case draw < s.ThinLinks:
			peer.Link.UpBitsPerSecond = ThinSpeed
		case draw < s.ThinLinks+s.JumpingLinks:
			// The targets are set at the two ends, so a third of the links lie at each.
			peer.SlowTrip = scenario.ShortestJump + (s.SlowestTrip-scenario.ShortestJump)*time.Duration(rng.IntN(3))/2
		}
	}
}

// ExtraSpeed is the upload of an extra, in bits a second. It stands for many peers, so it must never be short.
const ExtraSpeed = 100_000_000

func (p *Plan) drawExtras() {
	s := &p.Settings
	for i, left := 0, int(s.Extras*float64(s.Peers)); i < s.Peers && left > 0 && s.IsSample(); i++ {
		if peer := &p.Peers[i]; peer.isPlainClient() && peer.Task == NoTask {
			peer.Task, peer.Link.UpBitsPerSecond, peer.Link.DownBitsPerSecond = Extra, 0, 0
			left--
		}
	}
}

func (p *Peer) isPlainClient() bool {
	return p.Link.NAT && p.Hostile == 0 && p.Joins == 0 && p.Leaves == Never && !p.Dark
}

// SlowLink is a jumping link while it is slow.
func (p *Peer) SlowLink() simnet.Link {
	link := p.Link
	link.Delay = p.SlowTrip/2 - medianDelay
	return link
}

// Jumps yields, in order, the spans in which a peer's link is slow.
func (p *Plan) Jumps(peer int) iter.Seq[Span] {
	slow := absence{purpose: "jumps", shortest: 10 * time.Second, longest: time.Minute, regular: true}
	if p.Peers[peer].SlowTrip > 0 {
		slow.share = 0.5
	}
	return p.inRun(slow, peer)
}

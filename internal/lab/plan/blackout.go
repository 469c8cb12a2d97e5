package plan

import (
	"iter"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

func (p *Plan) drawBlackout() {
	s := &p.Settings
	for _, i := range p.Rand("blackout", 0).Perm(s.Peers)[:int(s.Blackout*float64(s.Peers))] {
		if p.Peers[i].Dark = true; s.BlackoutFor == 0 {
			p.Peers[i].Leaves, p.Beyond = min(p.Peers[i].Leaves, s.BlackoutAt), true
		}
	}
}

// KeepsMajority reports whether a range surely has three working replicas through the minute after the blackout.
// successors yields the first storing peers from the range on. Where in doubt, a peer takes a place and is no help.
func (p *Plan) KeepsMajority(successors iter.Seq[int]) bool {
	const replacedWithin, neededFor = 30 * time.Second, time.Minute
	at, places, working := p.Settings.BlackoutAt, 0, 0
	for i := range successors {
		peer, replaced := &p.Peers[i], false
		works := !peer.Dark && peer.Hostile == 0 && peer.Leaves > at+neededFor
		for nap := range p.Naps(i) {
			replaced = replaced || nap.From < at-replacedWithin && nap.To > at
			works = works && (nap.To < at-replacedWithin || nap.From > at+neededFor)
		}
		if replaced {
			continue
		}
		if works {
			working++
		}
		if places++; places == ring.Replicas {
			break
		}
	}
	return working >= ring.Quorum
}

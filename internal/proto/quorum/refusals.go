package quorum

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Swamped holders refuse the same readers. If each of those asked them all again, the refusals would take the upload
// from the readers that are served. So such a reader asks one again, and the rest once that has served it.

// probing is the state of a read that has been turned away.
type probing[T any] struct {
	// probeAt is when a holder is next asked again, and probed the last that was.
	probeAt time.Time
	probed  *Respondent[T]
}

// isRefused reports whether the peer has only said that it is busy.
func (p *Respondent[T]) isRefused() bool { return p.Busy && p.Answer == nil }

// askAgain makes the repeated calls that are due.
func (c *Canvass[T]) askAgain() {
	turnedAway := c.isTurnedAway()
	if turnedAway {
		c.probe()
	}
	for _, p := range c.asked {
		switch {
		case p.againAt.IsZero():
		case p.isRefused() && !p.Insists && c.mayInsist():
			p.Insists = true
			c.call(p)
		case p.isRefused() && turnedAway:
		case c.Due(p.againAt):
			c.call(p)
		}
	}
}

// mayInsist reports whether a read has a quorum, or as many pages and few refusals. Its further requests then go
// before the crowd's, since its pages would be wasted without them. Those may also be from liars, who are never busy.
func (c *Canvass[T]) mayInsist() bool {
	needs := c.Needs()
	return c.Records != nil && (len(c.Answers()) >= needs || len(c.OfHolders()) >= needs && !c.MostlyRefused())
}

// MostlyRefused reports whether a quorum's worth of holders have only said that they are busy.
func (t *Tally[T]) MostlyRefused() bool {
	return Count(t.asked, func(p *Respondent[T]) bool { return !p.isRelay() && p.isRefused() }) >= ring.Quorum
}

// isTurnedAway reports whether a read's replicas have only refused it, or a quorum have refused it even references.
func (c *Canvass[T]) isTurnedAway() bool {
	if c.Records == nil || c.probed != nil && c.probed.Answer != nil {
		return false
	}
	var served, refused, outright int
	for _, p := range c.asked {
		switch {
		case !p.isReplica():
		case p.Answer != nil:
			served++
		case p.Busy:
			if refused++; p.pause > 0 {
				outright++
			}
		}
	}
	return served == 0 && refused > 0 || outright >= ring.Quorum
}

// probe asks again the holder that has waited longest, when that is due.
func (c *Canvass[T]) probe() {
	var next *Respondent[T]
	for _, p := range c.asked {
		if p.isRefused() && !p.againAt.IsZero() && (next == nil || p.againAt.Before(next.againAt)) {
			next = p
		}
	}
	if c.probeAt.IsZero() {
		c.probeAt = c.Now.Add(busyRetry)
	}
	if next != nil && c.Due(c.probeAt) {
		c.probed, c.probeAt = next, c.Now.Add(2*busyRetry)
		next.Records = next.Refused
		c.call(next)
	}
}

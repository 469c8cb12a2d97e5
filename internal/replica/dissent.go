package replica

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// dissentLasts is how long members who name another set can put off re-forming. Honest views
// that are in touch soon agree, and two liars could otherwise stop writes for ever.
const dissentLasts = time.Minute

// dissent is a spell in which members of a stuck stretch's sets have named another set. Two of them
// and an unheard third may be serving under it, so the wait for re-forming starts again.
type dissent struct {
	first, last time.Time
	// heeded is when it last did, on account of those in by. Older tables share that array.
	heeded time.Time
	by     []transport.ID
}

// note follows a failed renewal. Views change a moment apart, so most dissenters come round at the
// next poll. They then report every set that they served under, and are no reason to wait.
func (d *dissent) note(h hearing) {
	cameRound := func(id transport.ID) bool {
		return slices.ContainsFunc(h.all, func(r lease.Report) bool { return r.From == id })
	}
	d.by = slices.DeleteFunc(slices.Clone(d.by), cameRound)
	if len(h.dissenters) < ring.Quorum-1 {
		return
	}
	if time.Since(d.last) > 2*lease.Patience {
		d.first, d.by = time.Now(), nil
	}
	if d.last = time.Now(); time.Since(d.first) >= dissentLasts {
		return
	}
	d.heeded = d.last
	for _, id := range h.dissenters {
		if !slices.Contains(d.by, id) {
			d.by = append(d.by, id)
		}
	}
}

// quietFor is the time since the last dissent that still stands.
func (d *dissent) quietFor() time.Duration {
	if len(d.by) < ring.Quorum-1 {
		return math.MaxInt64
	}
	return time.Since(d.heeded)
}

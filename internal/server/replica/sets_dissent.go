package replica

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

// dissentLasts is how long members who name another set can put off re-forming. Honest views
// that are in touch soon agree, and two liars could otherwise stop writes for ever.
const dissentLasts = time.Minute

// dissent is a spell in which members of a stuck stretch's sets have named another set. Two of them
// and an unheard third may be serving under it, so the wait for re-forming starts again.
type dissent struct {
	first, last time.Time
	// heeded are the members, the latest last. Older tables share the array.
	heeded []dissenter
}

type dissenter struct {
	id peerid.ID
	at time.Time
}

// note follows a failed renewal. Views change a moment apart, so most dissenters come round at the
// next poll. Whether they name our set or propose it, they then report every set that they served under, and are no
// reason to wait.
func (d *dissent) note(h hearing) {
	d.heeded = slices.DeleteFunc(slices.Clone(d.heeded), func(member dissenter) bool {
		isIts := func(r lease.Report) bool { return r.From == member.id }
		return slices.ContainsFunc(h.all, isIts) || slices.ContainsFunc(h.proposed, isIts)
	})
	if len(h.dissenters) < ring.Quorum-1 {
		return
	}
	if time.Since(d.last) > 2*lease.Patience {
		d.first, d.heeded = time.Now(), nil
	}
	if d.last = time.Now(); time.Since(d.first) >= dissentLasts {
		return
	}
	d.heeded = slices.DeleteFunc(d.heeded, func(member dissenter) bool { return slices.Contains(h.dissenters, member.id) })
	for _, id := range h.dissenters {
		d.heeded = append(d.heeded, dissenter{id, d.last})
	}
}

// quietFor is the time since two members last dissented that have not come round.
func (d *dissent) quietFor() time.Duration {
	if i := len(d.heeded) - (ring.Quorum - 1); i >= 0 {
		return time.Since(d.heeded[i].at)
	}
	return math.MaxInt64
}

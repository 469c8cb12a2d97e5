package overlay

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// departure is where and when a member left this table. For a while it still signs and votes.
// An eviction alone does not show one, since any key can sign a record and resign it.
type departure struct {
	pos ring.Position
	at  time.Duration
}

// departed returns a key's departure, or nil if it is live or was not seen to be.
func (t *table) departed(id peerid.ID) *departure {
	if gone := t.gone[id]; gone != nil {
		return gone.left
	}
	return nil
}

// leastMissed returns the eviction to forget first: one of a key that was never seen as a member, or else the oldest.
func (t *table) leastMissed() (least *entry) {
	for _, e := range t.gone {
		if least == nil || e.left == nil && least.left != nil || (e.left == nil) == (least.left == nil) && e.since < least.since {
			least = e
		}
	}
	return least
}

// restoreDepartures tells the members among a saved table's evictions by the baseline, which has only those that were in the table.
func (o *Overlay) restoreDepartures() {
	for _, e := range o.table.gone {
		if o.footing.state.Knows(e.member()) {
			e.left = &departure{e.pos, e.since}
		}
	}
}

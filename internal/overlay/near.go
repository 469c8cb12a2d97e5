package overlay

import (
	"slices"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// nearGaps is how far behind a position, in mean gaps, a signer may lie. The fifth replica is
// further once in 60,000 times, or once in 34 if we think the network twice its size.
const nearGaps = 20

// Near reports whether all the signers have places close behind pos. It asks nobody, so it cannot
// tell whether they are members. Places follow from keys only in a private network.
func (o *Overlay) Near(pos ring.Position, signers []transport.ID) bool {
	o.mu.Lock()
	size := o.size()
	o.mu.Unlock()
	return !slices.ContainsFunc(signers, func(id transport.ID) bool {
		return float64(o.cfg.Rules.Position(transport.Peer{ID: id})-pos)/ringSize*size > nearGaps
	})
}

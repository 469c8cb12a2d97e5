package replica

import (
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// offerPatience is how long a stretch goes without a lease before one partner's word will do.
	offerPatience       = 4 * time.Second
	offersKept          = 10 * time.Minute
	maxOffersPerPartner = 16384
)

var errTooManyOffers = errors.New("a neighbour has too many hand-overs that no other has")

// offer is a hand-over that one partner has and we lack. Nothing signs a hand-over, so it is copied
// only when a second partner has it too: one hostile replica cannot spread an invented one.
type offer struct {
	entry shard.Entry
	at    ring.Position
	from  transport.ID
	since time.Duration
	// open is true until a quorum without that partner has shown that nobody relies on the
	// hand-over. Until then the partner's data is not all here, so its reports do not count.
	open bool
}

// seconded notes that a partner has a hand-over, and reports whether another had it first.
func (r *Replica) seconded(e shard.Entry, from transport.ID) (bool, error) {
	key := e.Key()
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.partners[from]
	switch first := r.offers[key]; {
	case first != nil && first.from != from:
		return true, nil
	case first != nil || p == nil:
	case p.offered >= maxOffersPerPartner:
		return false, errTooManyOffers
	default:
		r.offers[key] = &offer{entry: e, at: e.Shard.Position(), from: from, since: r.Clock.Elapsed(), open: true}
		p.offered++
	}
	return false, nil
}

// The methods below need Replica.mu.

func (r *Replica) forgetOffer(key shard.Key) {
	if p := r.partners[r.offers[key].from]; p != nil {
		p.offered = max(p.offered-1, 0)
	}
	delete(r.offers, key)
}

func (r *Replica) offeredBy(id transport.ID, within span) bool {
	if r.partners[id].offered == 0 {
		return false
	}
	for _, o := range r.offers {
		if o.open && o.from == id && contains(within, o.at) {
			return true
		}
	}
	return false
}

// settleOffers follows a renewal of the stretch.
func (r *Replica) settleOffers(s *stretch) {
	for key, o := range r.offers {
		if contains(s.span, o.at) && s.AsOf > o.since {
			o.open = false
		}
		if s.AsOf-o.since > offersKept && !o.open || r.partners[o.from] == nil {
			r.forgetOffer(key)
		}
	}
}

func (r *Replica) overdueOffers(within span) (overdue []*offer) {
	for _, o := range r.offers {
		if o.open && contains(within, o.at) && r.Clock.Elapsed()-o.since > offerPatience {
			overdue = append(overdue, o)
		}
	}
	return overdue
}

// adopt stores offered hand-overs. It takes Replica.mu itself.
func (r *Replica) adopt(offers []*offer) {
	var entries []shard.Entry
	for _, o := range offers {
		entries = append(entries, o.entry)
	}
	if len(entries) > 0 && r.keep(entries, false) == nil {
		signal(r.wake)
	}
}

// heldNow forgets the offer of a hand-over that has been stored. It takes Replica.mu itself.
func (r *Replica) heldNow(key shard.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offers[key] != nil {
		r.forgetOffer(key)
	}
}

package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// offerPatience is how long a stretch goes without a lease before fewer partners' word will do.
	offerPatience       = 4 * time.Second
	offersKept          = 10 * time.Minute
	maxOffersPerPartner = 16384
)

var errTooManyOffers = errors.New("a neighbour has too many hand-overs that no other has")

// offer is a hand-over that a partner has and we lack. Nothing signs a hand-over, so it is copied
// only when a quorum of partners has it: two hostile replicas cannot spread an invented one.
type offer struct {
	entry shard.Entry
	at    ring.Position
	from  []transport.ID
	since time.Duration
	// open is true until a quorum without those partners has shown that nobody relies on the
	// hand-over. Until then their data is not all here, so their reports do not count.
	open bool
}

// seconded notes that a partner has a hand-over, and reports whether it is now to be copied.
func (r *Replica) seconded(e shard.Entry, from transport.ID) (bool, error) {
	if r.plausible(e.Shard, e.Handover) {
		return true, nil
	}
	key := e.Key()
	r.mu.Lock()
	defer r.mu.Unlock()
	p, o := r.partners[from], r.offers[key]
	switch {
	case p == nil:
		return false, nil
	case o != nil && slices.Contains(o.from, from):
		return len(o.from) >= ring.Quorum, nil
	case p.offered >= maxOffersPerPartner:
		return false, errTooManyOffers
	case o == nil:
		o = &offer{entry: e, at: e.Shard.Position()}
		r.offers[key] = o
	}
	p.offered++
	o.from, o.since, o.open = append(o.from, from), r.Clock.Elapsed(), true
	return len(o.from) >= ring.Quorum, nil
}

// The methods below need Replica.mu.

func (r *Replica) isPartner(id transport.ID) bool { return r.partners[id] != nil }

func (r *Replica) forgetOffer(key shard.Key) {
	for _, id := range r.offers[key].from {
		if p := r.partners[id]; p != nil {
			p.offered = max(p.offered-1, 0)
		}
	}
	delete(r.offers, key)
}

func (r *Replica) offeredBy(id transport.ID, within span) bool {
	if r.partners[id].offered == 0 {
		return false
	}
	for _, o := range r.offers {
		if o.open && contains(within, o.at) && slices.Contains(o.from, id) {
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
		if s.AsOf-o.since > offersKept && !o.open || !slices.ContainsFunc(o.from, r.isPartner) {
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

// adopt stores offered hand-overs. One that has a single partner's word, and nothing in our own
// records to bear it out, is passed over instead: if anyone relied on it, a second member of any
// quorum would have it. adopt takes Replica.mu itself.
func (r *Replica) adopt(offers []*offer) {
	var entries []shard.Entry
	for _, o := range offers {
		r.mu.Lock()
		seconded := len(o.from) > 1
		r.mu.Unlock()
		if seconded || r.borneOut(o.entry.Shard, o.entry.Handover) {
			entries = append(entries, o.entry)
			continue
		}
		r.mu.Lock()
		o.open = false
		r.mu.Unlock()
	}
	if len(offers) > 0 && r.keep(entries, false) == nil {
		signal(r.wake)
	}
}

// borneOut reports whether we hold records in a hand-over's range, and enough in all to call for it.
func (r *Replica) borneOut(s shard.Shard, h shard.Handover) bool {
	c, err := r.contentsOf(s)
	inRange := quorum.Count(c.own, h.Range.Contains)
	if h.LaneBits > 0 {
		return err == nil && inRange >= shard.LaneRate<<h.LaneBits/8
	}
	return err == nil && inRange > 0 && inRange <= shard.Capacity/2 && len(c.own) > shard.Capacity*3/4
}

// heldNow forgets the offer of a hand-over that has been stored. It takes Replica.mu itself.
func (r *Replica) heldNow(key shard.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offers[key] != nil {
		r.forgetOffer(key)
	}
}

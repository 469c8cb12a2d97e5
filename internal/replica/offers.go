package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

const (
	// offerPatience is how long a stretch goes without a lease before fewer partners' word will do.
	offerPatience         = 4 * time.Second
	offersKept, tidyEvery = 10 * time.Minute, 30 * time.Second
	maxOffersPerPartner   = 16384
	// A partner's word for a credible hand-over is taken maxCredit times in a row, and then once in creditEvery.
	maxCredit, creditEvery = 8, time.Minute
)

var errTooManyOffers = errors.New("a neighbour has too many hand-overs that no other has")

// offer is a hand-over that a partner has and we lack. Nothing signs a hand-over, so it is copied
// at once only when a quorum of partners has it: two hostile replicas cannot spread an invented one.
//
// But one that only one or two honest replicas made must spread too. Others can make up a quorum for
// it before a writer, and then die or deny it, which would hide what was written to the child.
type offer struct {
	entry shard.Entry
	at    ring.Position
	from  []peerid.ID
	since time.Duration
	// seconds counts those of them that are in our own sets. Any fellow can make us poll its accomplices.
	seconds int
	// witnessed says that we had a lease when the last of them showed it. A hand-over that anyone relies
	// on is then too new for its records to have been dropped, so we have what it was decided on.
	witnessed bool
	// open is true until a quorum without those partners has shown that nobody relies on the
	// hand-over. Until then their data is not all here, so their reports do not count.
	open bool
	// overdue says that the stretch has long had no lease without those partners.
	overdue bool
	// doubt says that the shard's pages are partial because of it.
	doubt bool
	inquiry
}

// offerBook holds the offers. A hostile partner can leave thousands there, so a renewal looks only at the open ones.
type offerBook struct {
	all, open, asking map[shard.Key]*offer
	// doubts counts, for each shard, the offers that leave it in doubt.
	doubts map[ring.Position]int
	// idle paces the inquiries into the other offers.
	idle *rate.Limiter
	// tidied is when the others were last looked at.
	tidied time.Duration
}

func newOfferBook() offerBook {
	return offerBook{
		all: map[shard.Key]*offer{}, open: map[shard.Key]*offer{}, asking: map[shard.Key]*offer{},
		doubts: map[ring.Position]int{}, idle: rate.NewLimiter(rate.Every(idleSurveyEvery), 1),
	}
}

func (b *offerBook) setDoubt(o *offer, doubt bool) {
	if doubt && !o.doubt {
		b.doubts[o.at]++
	} else if !doubt && o.doubt {
		if b.doubts[o.at]--; b.doubts[o.at] == 0 {
			delete(b.doubts, o.at)
		}
	}
	o.doubt = doubt
}

// seconded notes that a partner has a hand-over, and reports whether it is now to be copied.
func (k *handoverKeeper) seconded(e shard.Entry, from peerid.ID, in *stretch) (bool, error) {
	if k.plausible(e.Shard, e.Handover) {
		return true, nil
	}
	key := e.Key()
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	p, o := k.r.partners[from], k.offers.all[key]
	switch {
	case p == nil:
		return false, nil
	case o != nil && slices.Contains(o.from, from):
		return o.seconds >= ring.Quorum, nil
	case p.offered >= maxOffersPerPartner:
		return false, errTooManyOffers
	case o == nil:
		o = &offer{entry: e, at: e.Shard.Position()}
		k.offers.all[key] = o
	}
	p.offered++
	k.offers.open[key] = o
	o.from, o.since, o.open = append(o.from, from), k.r.Clock.Elapsed(), true
	o.witnessed = in.Fresh(o.since) && in.DoubtUntil == 0
	// The fellows that are about to give us a lease without it may be in doubt themselves.
	k.offers.setDoubt(o, o.doubt || !o.witnessed)
	if has := func(set lease.Set) bool { return set.Has(from) }; has(in.Named) || slices.ContainsFunc(in.Open, has) {
		o.seconds++
	}
	return o.seconds >= ring.Quorum, nil
}

// The methods below need Replica.mu.

func (k *handoverKeeper) isPartner(id peerid.ID) bool { return k.r.partners[id] != nil }

func (k *handoverKeeper) forgetOffer(key shard.Key) {
	for _, id := range k.offers.all[key].from {
		if p := k.r.partners[id]; p != nil {
			p.offered = max(p.offered-1, 0)
		}
	}
	k.offers.setDoubt(k.offers.all[key], false)
	delete(k.offers.all, key)
	delete(k.offers.open, key)
	delete(k.offers.asking, key)
}

// spent reports whether nothing more can come of an offer. One that leaves a doubt outlasts its partners.
func (k *handoverKeeper) spent(key shard.Key, o *offer, now time.Duration) bool {
	unanswered := k.offers.asking[key] != nil && !o.counted
	switch {
	case k.r.table.Load().at(o.at) == nil:
		return true
	case o.doubt, unanswered && o.needed:
		return false
	}
	return !slices.ContainsFunc(o.from, k.isPartner) || now-o.since > offersKept && !o.open && !unanswered
}

func (k *handoverKeeper) offeredBy(id peerid.ID, within span) bool {
	if k.r.partners[id].offered == 0 {
		return false
	}
	for _, o := range k.offers.open {
		if o.open && contains(within, o.at) && slices.Contains(o.from, id) {
			return true
		}
	}
	return false
}

// settleOffers follows a renewal of the stretch, and returns the offers that it has shown to lack a quorum.
func (k *handoverKeeper) settleOffers(s *stretch) (settled []*offer) {
	for key, o := range k.offers.open {
		if o.open && contains(s.span, o.at) && s.AsOf > o.since {
			o.open, o.overdue, settled = false, false, append(settled, o)
		}
		if k.spent(key, o, s.AsOf) {
			k.forgetOffer(key)
		} else if !o.open {
			delete(k.offers.open, key)
		}
	}
	if s.AsOf-k.offers.tidied > tidyEvery {
		k.offers.tidied = s.AsOf
		for key, o := range k.offers.all {
			if k.spent(key, o, s.AsOf) {
				k.forgetOffer(key)
			}
		}
	}
	return settled
}

// overdueOffers returns all the open ones once any has waited too long, or a partner with a new one at each poll would never count.
func (k *handoverKeeper) overdueOffers(within span) (open []*offer) {
	for _, o := range k.offers.open {
		if o.open && contains(within, o.at) {
			open = append(open, o)
		}
	}
	if !slices.ContainsFunc(open, func(o *offer) bool { return k.r.Clock.Elapsed()-o.since > offerPatience }) {
		return nil
	}
	for _, o := range open {
		o.overdue = true
	}
	return open
}

// adopt stores the offered hand-overs that the shard's own records bear out. It leaves the rest to inquiries, and takes Replica.mu itself.
func (k *handoverKeeper) adopt(offers []*offer) {
	var entries []shard.Entry
	looked := map[shard.Shard]contents{}
	slices.SortFunc(offers, func(a, b *offer) int { return groundsFirst(a.entry.Handover, b.entry.Handover) })
	for _, o := range offers {
		s, h := o.entry.Shard, o.entry.Handover
		c, ok := looked[s]
		if !ok {
			c, _ = k.contentsOf(s) // an empty shard bears nothing out
		}
		k.r.mu.Lock()
		taken := k.takes(o, c, o.overdue)
		o.open = o.open && (taken || !o.overdue)
		k.r.mu.Unlock()
		if taken {
			entries, c.handovers = append(entries, o.entry), append(c.handovers, h)
		}
		looked[s] = c
	}
	if len(offers) > 0 && k.r.keep(entries, false) == nil {
		signal(k.r.wake)
	}
	k.beginInquiries(offers)
}

// takes judges an offer by the shard's own records. If it is needed, two partners' word will do for what could be true. It needs Replica.mu.
func (k *handoverKeeper) takes(o *offer, c contents, needed bool) bool {
	h, latest := o.entry.Handover, k.latestLanes()
	if !needed {
		return c.bearOut(h, latest) && k.spendCredit(o.from)
	}
	possible := c.bearOut(h, latest) || c.fill(h) || len(o.from) > 1 && c.allow(h, latest, o.witnessed)
	if h.LaneBits > 0 {
		return possible // writers may be on their way to lanes that are still empty
	}
	// A true range holds records. If none is here they have been drained, which an inquiry will show.
	return possible && slices.ContainsFunc(c.own, h.Range.Contains) && k.spendCredit(o.from)
}

// latestLanes is the last order at which lanes that exist now can begin.
func (k *handoverKeeper) latestLanes() uint64 {
	return posting.OrderAt(k.r.Clock.Now().Add(2 * renewBefore))
}

// groundsFirst puts hand-overs before those that they can account for: lanes as they grew, and then ranges.
func groundsFirst(a, b shard.Handover) int {
	return cmp.Or(cmp.Compare(min(b.LaneBits, 1), min(a.LaneBits, 1)), cmp.Compare(a.Range.Start, b.Range.Start), cmp.Compare(a.LaneBits, b.LaneBits))
}

// spendCredit reports whether one of these partners may still have a hand-over taken on its word. It needs Replica.mu.
func (k *handoverKeeper) spendCredit(partners []peerid.ID) bool {
	return slices.ContainsFunc(partners, func(id peerid.ID) bool {
		p := k.r.partners[id]
		if p != nil && p.credit == nil {
			p.credit = rate.NewLimiter(rate.Every(creditEvery), maxCredit)
		}
		return p != nil && p.credit.Allow()
	})
}

// heldNow forgets the offer of a hand-over that has been stored. It takes Replica.mu itself.
func (k *handoverKeeper) heldNow(key shard.Key) {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	if k.offers.all[key] != nil {
		k.forgetOffer(key)
	}
}

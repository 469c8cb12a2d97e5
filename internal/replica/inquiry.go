package replica

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

// A hand-over takes away the records that called for it. So an offer that the shard's own records do not bear out gets an
// inquiry, which asks its children what they hold. If anyone may rely on the offer, the shard's pages are partial meanwhile.

const (
	// An inquiry that the children leave undecided is repeated ever more slowly, between these pauses.
	leastInquiryPause, mostInquiryPause = time.Second, 15 * time.Second
	// secondLookAfter outlasts a write that was on its way to a child at the first look.
	secondLookAfter = 30 * time.Second
	inquiriesAtOnce = 16
	// A partner's offers may have us ask maxVainSurveys children in a row for nothing, and then one in vainSurveyEvery.
	maxVainSurveys, vainSurveyEvery = 2 << shard.MaxLaneBits, 4 * time.Second
)

// inquiry is what is known about an offer's children.
type inquiry struct {
	due time.Duration
	// needed says that we have a lease only by the reports of its partners, so no quorum has shown that nobody relies on it.
	needed, lookedOnce bool
	// moved is a number of records that the children hold, and counted says that they hold no more.
	moved   int
	counted bool
}

// mayLackHandover reports whether the shard at a position may have handed records to a child that we do not know of.
func (r *Replica) mayLackHandover(at ring.Position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.offers.doubts[at] > 0
}

// beginInquiries takes up those of some offers that have not been copied.
func (r *Replica) beginInquiries(offers []*offer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range offers {
		if key := o.entry.Key(); r.offers.all[key] == o {
			o.inquiry, r.offers.asking[key] = inquiry{needed: o.needed || o.overdue}, o
			r.offers.setDoubt(o, o.doubt || o.needed)
			signal(r.inquiring)
		}
	}
}

func (r *Replica) inquireAsNeeded() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.inquiring:
		}
		for due, left := r.dueInquiries(); left; due, left = r.dueInquiries() {
			for s, offers := range due {
				r.inquire(s, offers)
			}
			if !quorum.Sleep(r.ctx, leastInquiryPause) {
				return
			}
		}
	}
}

// dueInquiries returns all those of each shard that has one due, and whether any has yet to end.
func (r *Replica) dueInquiries() (due map[shard.Shard][]*offer, left bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all, due := map[shard.Shard][]*offer{}, map[shard.Shard][]*offer{}
	for _, o := range r.offers.asking {
		all[o.entry.Shard] = append(all[o.entry.Shard], o)
	}
	for s, offers := range all {
		if len(slices.DeleteFunc(slices.Clone(offers), r.notDue)) > 0 {
			due[s] = offers
		}
	}
	return due, len(all) > 0
}

// inquire copies those of one shard's offers that their children bear out.
func (r *Replica) inquire(s shard.Shard, offers []*offer) {
	c, err := r.contentsOf(s)
	if err != nil {
		return
	}
	hoped := c
	for _, o := range offers {
		hoped.handovers = append(hoped.handovers, o.entry.Handover)
	}
	c.handovers = slices.Clip(c.handovers)
	var asking errgroup.Group
	asking.SetLimit(inquiriesAtOnce)
	count := r.newChildCount()
	for _, o := range offers {
		if slices.Contains(c.handovers, o.entry.Handover) {
			r.heldNow(o.entry.Key())
			continue
		}
		asking.Go(func() error {
			r.askChildren(o, hoped, count)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	if entries := r.judge(c, offers); len(entries) > 0 && r.keep(entries, false) == nil {
		signal(r.wake)
	}
}

// askChildren finds out what an offer's children hold, if that is due. hoped has all the hand-overs that could account for it.
func (r *Replica) askChildren(o *offer, hoped contents, count childCount) {
	r.mu.Lock()
	skip := o.counted || r.notDue(o)
	r.mu.Unlock()
	if skip {
		return
	}
	h, moved, known, asked := o.entry.Handover, 0, true, 0
	if hoped.couldHave(h, r.latestLanes()) {
		moved, known = count.in(o.entry.Shard.Children(h))
		asked = 1 << h.LaneBits
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offers.asking[o.entry.Key()] != o {
		return
	}
	now := r.Clock.Elapsed()
	o.moved, o.counted, o.due = moved, known && moved > 0, now+min((now-o.since)/4, mostInquiryPause)
	if !known {
		return
	}
	if allowance := r.vouching(o); allowance != nil {
		allowance.ReserveN(time.Now(), max(asked-moved, 0))
	}
	if moved > 0 {
		return
	}
	if r.offers.setDoubt(o, false); o.needed && !o.lookedOnce {
		o.lookedOnce, o.due = true, now+secondLookAfter
	} else {
		delete(r.offers.asking, o.entry.Key())
	}
}

// judge returns the offers to copy now. One that must wait for its partner's credit leaves the shard in doubt.
func (r *Replica) judge(c contents, offers []*offer) (taken []shard.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	offers = slices.DeleteFunc(offers, func(o *offer) bool { return o.moved == 0 || r.offers.asking[o.entry.Key()] != o })
	// Each may account for others.
	for before := -1; before < len(taken); {
		before = len(taken)
		offers = slices.DeleteFunc(offers, func(o *offer) bool {
			if !c.withChildrenBearOut(o.entry.Handover, o.moved, r.latestLanes(), o.needed) {
				return false
			}
			if r.offers.setDoubt(o, true); o.needed || r.spendCredit(o.from) {
				taken, c.handovers = append(taken, o.entry), append(c.handovers, o.entry.Handover)
			}
			return true
		})
	}
	for _, o := range offers {
		if o.counted {
			r.offers.setDoubt(o, false)
			o.due = r.Clock.Elapsed() + mostInquiryPause
		}
	}
	return taken
}

// The methods below need Replica.mu.

// notDue also puts off the offers of a partner that keeps inventing them, which then leave nothing in doubt.
func (r *Replica) notDue(o *offer) bool {
	if !o.needed && !o.counted && r.vouching(o) == nil {
		r.offers.setDoubt(o, false)
		return true
	}
	return o.due > r.Clock.Elapsed()
}

// vouching returns the allowance of one of an offer's partners that has some left, or nil.
func (r *Replica) vouching(o *offer) *rate.Limiter {
	for _, id := range o.from {
		p := r.partners[id]
		if p != nil && p.vain == nil {
			p.vain = rate.NewLimiter(rate.Every(vainSurveyEvery), maxVainSurveys)
		}
		if p != nil && p.vain.Tokens() > 0 {
			return p.vain
		}
	}
	return nil
}

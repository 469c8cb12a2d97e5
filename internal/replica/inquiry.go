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
	// A partner's offers may lead to empty children maxVainInquiries times in a row, and then once in vainInquiryEvery.
	maxVainInquiries, vainInquiryEvery = 64, 15 * time.Second
	// Offers that leave nothing in doubt are in no hurry, and liars have thousands. One of their children is asked in idleSurveyEvery, on average.
	idleSurveyEvery = 2 * time.Second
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
func (k *handoverKeeper) mayLackHandover(at ring.Position) bool {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	return k.offers.doubts[at] > 0
}

// beginInquiries takes up those of some offers that have not been copied.
func (k *handoverKeeper) beginInquiries(offers []*offer) {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	for _, o := range offers {
		if key := o.entry.Key(); k.offers.all[key] == o {
			o.inquiry, k.offers.asking[key] = inquiry{needed: o.needed || o.overdue}, o
			k.offers.setDoubt(o, o.doubt || o.needed)
			signal(k.inquiring)
		}
	}
}

func (k *handoverKeeper) inquireAsNeeded() {
	for {
		select {
		case <-k.r.ctx.Done():
			return
		case <-k.inquiring:
		}
		for due, left := k.dueInquiries(); left; due, left = k.dueInquiries() {
			for s, offers := range due {
				k.inquire(s, offers)
			}
			if !quorum.Sleep(k.r.ctx, leastInquiryPause) {
				return
			}
		}
	}
}

// dueInquiries returns all those of each shard that has one due, and whether any has yet to end.
func (k *handoverKeeper) dueInquiries() (due map[shard.Shard][]*offer, left bool) {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	all, due := map[shard.Shard][]*offer{}, map[shard.Shard][]*offer{}
	for _, o := range k.offers.asking {
		all[o.entry.Shard] = append(all[o.entry.Shard], o)
	}
	for s, offers := range all {
		if len(slices.DeleteFunc(slices.Clone(offers), k.notDue)) > 0 {
			due[s] = offers
		}
	}
	return due, len(all) > 0
}

// inquire copies those of one shard's offers that their children bear out.
func (k *handoverKeeper) inquire(s shard.Shard, offers []*offer) {
	c, err := k.contentsOf(s)
	if err != nil {
		return
	}
	slices.SortFunc(offers, func(a, b *offer) int { return groundsFirst(a.entry.Handover, b.entry.Handover) })
	hoped := contents{handovers: slices.Clone(c.handovers)}
	var asking errgroup.Group
	asking.SetLimit(inquiriesAtOnce)
	count := k.newChildCount()
	for _, o := range offers {
		if slices.Contains(c.handovers, o.entry.Handover) {
			k.heldNow(o.entry.Key())
			continue
		}
		var children []shard.Shard
		if h := o.entry.Handover; hoped.couldHave(h, k.latestLanes()) {
			hoped.handovers, children = append(hoped.handovers, h), s.Children(h)
		}
		if k.takeTurn(o, len(children)) {
			asking.Go(func() error {
				moved, known := count.in(children)
				k.r.Log.Debug("asked the children of a hand-over that few have", "shard", o.at, "children", len(children), "records", moved, "known", known)
				k.noteCount(o, moved, known)
				return nil
			})
		}
	}
	_ = asking.Wait() // none fails
	if entries := k.judge(c, offers); len(entries) > 0 && k.r.keep(entries, false) == nil {
		signal(k.r.wake)
	}
}

// noteCount follows the asking of an offer's children. If they are empty, nothing has been drained and nothing is hidden.
func (k *handoverKeeper) noteCount(o *offer, moved int, known bool) {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	if k.offers.asking[o.entry.Key()] != o {
		return
	}
	now := k.r.Clock.Elapsed()
	o.moved, o.counted, o.due = moved, known && moved > 0, now+min((now-o.since)/4, mostInquiryPause)
	if !known || moved > 0 {
		return
	}
	if allowance := k.vouching(o); allowance != nil {
		allowance.Reserve()
	}
	if k.offers.setDoubt(o, false); o.needed && !o.lookedOnce {
		o.lookedOnce, o.due = true, now+secondLookAfter
	} else {
		delete(k.offers.asking, o.entry.Key())
	}
}

// takeTurn reports whether so many children of an offer are to be asked now.
func (k *handoverKeeper) takeTurn(o *offer, children int) bool {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	if o.counted || k.notDue(o) {
		return false
	}
	for i := 0; i < children && !o.doubt; i++ {
		k.offers.idle.Reserve()
	}
	return true
}

// judge returns the offers to copy now. One that must wait for its partner's credit leaves the shard in doubt.
func (k *handoverKeeper) judge(c contents, offers []*offer) (taken []shard.Entry) {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	offers = slices.DeleteFunc(offers, func(o *offer) bool { return k.offers.asking[o.entry.Key()] != o })
	// Each may account for others.
	for before := -1; before < len(taken); {
		before = len(taken)
		offers = slices.DeleteFunc(offers, func(o *offer) bool {
			// The next lanes are still empty, and become credible once those before them are taken.
			h := o.entry.Handover
			if next := o.needed && h.LaneBits > 0 && k.takes(o, c, true); !next && !c.withChildrenBearOut(h, o.moved, k.latestLanes(), o.needed) {
				return false
			}
			if k.offers.setDoubt(o, true); o.needed || k.spendCredit(o.from) {
				taken, c.handovers = append(taken, o.entry), append(c.handovers, h)
			}
			return true
		})
	}
	for _, o := range offers {
		if o.counted {
			k.offers.setDoubt(o, false)
			o.due = k.r.Clock.Elapsed() + mostInquiryPause
		}
	}
	return taken
}

// The methods below need Replica.mu.

// notDue also puts off the offers of a partner that keeps inventing them, which then leave nothing in doubt.
func (k *handoverKeeper) notDue(o *offer) bool {
	if !o.needed && !o.counted && k.vouching(o) == nil {
		k.offers.setDoubt(o, false)
		return true
	}
	return o.due > k.r.Clock.Elapsed() || !o.doubt && !o.counted && (k.offers.idle.Tokens() < 1 || k.r.Endpoint.Strained())
}

// vouching returns the allowance of one of an offer's partners that has some left, or nil.
func (k *handoverKeeper) vouching(o *offer) *rate.Limiter {
	for _, id := range o.from {
		p := k.r.partners[id]
		if p != nil && p.vain == nil {
			p.vain = rate.NewLimiter(rate.Every(vainInquiryEvery), maxVainInquiries)
		}
		if p != nil && p.vain.Tokens() >= 1 {
			return p.vain
		}
	}
	return nil
}

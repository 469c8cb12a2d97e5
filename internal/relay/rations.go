package relay

import (
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/upload"
)

// Anyone can make a relay search, so its reads are rationed. These are the rates a second for
// topics that are in demand, however short the upload and beyond that, and for new topics.
const assuredReads, spareReads, newReads = 9, 12, 6

// claim is what a read is for.
type claim int

const (
	forNewTopic claim = iota
	forTopic
	// forTerm is a term's outline, or the usual page of its plain query. Nearly all of a crowd waits for those. The
	// term's other queries have the same relays, and any one of them can use up every read that it is allowed.
	forTerm
)

// rations bound the work that strangers can cause, or they could crowd out the member's own searches.
type rations struct {
	termReads, assuredReads, spareReads, newReads, newTopics *rate.Limiter
}

func newRations() rations {
	perSecond := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), 3*n) }
	return rations{
		termReads: perSecond(assuredReads), assuredReads: perSecond(assuredReads), spareReads: perSecond(spareReads),
		newReads: perSecond(newReads), newTopics: perSecond(newReads),
	}
}

func (r rations) allow(c claim, uploadToSpare bool) bool {
	if c == forNewTopic {
		return uploadToSpare && r.newReads.Allow()
	}
	return c == forTerm && r.termReads.Allow() || uploadToSpare && r.spareReads.Allow() || r.assuredReads.Allow()
}

func (r *Relay) mayRead(c claim) bool { return r.allow(c, !r.Endpoint.Pressed(upload.Asking)) }

func (key relayKey) claim(inDemand bool) claim {
	switch {
	case !inDemand:
		return forNewTopic
	case key.isLong() || !key.filter.IsPlain(key.home):
		return forTopic
	}
	return forTerm
}

package relay

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// Anyone can make a relay search, so its reads are rationed. These are the rates a second for
// topics that are in demand, however short the upload and beyond that, and for new topics.
const assuredReads, spareReads, newReads = 9, 12, 6

// claim is what a read is for.
type claim int

const (
	forNewTopic claim = iota
	forTopic
	forOutline
	// forPlain is the usual page of a term's plain query, for which nearly all of a crowd waits. The term's
	// other queries have the same relays, and any one of them can use up every read that it is allowed.
	forPlain
)

// rations bound the work that strangers can cause, or they could crowd out the member's own searches.
type rations struct {
	termReads, assuredReads, spareReads, newReads, newTopics *rate.Limiter
	plainAt                                                  atomic.Pointer[time.Time]
}

func newRations() *rations {
	perSecond := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), 3*n) }
	return &rations{
		termReads: perSecond(assuredReads), assuredReads: perSecond(assuredReads), spareReads: perSecond(spareReads),
		newReads: perSecond(newReads), newTopics: perSecond(newReads),
	}
}

func (r *rations) allow(c claim, uploadToSpare bool) bool {
	if c == forPlain {
		r.plainAt.Store(new(time.Now()))
	}
	switch {
	case c == forNewTopic:
		return uploadToSpare && r.newReads.Allow()
	case c == forTopic && !uploadToSpare && r.feedsPlain():
		return false // a peer's calls wait in one queue, so these would hold up that page's
	case c != forTopic && r.termReads.Allow():
		return true
	}
	return uploadToSpare && r.spareReads.Allow() || r.assuredReads.Allow()
}

func (r *rations) feedsPlain() bool {
	at := r.plainAt.Load()
	return at != nil && time.Since(*at) < hot.NotYetDue
}

func (r *Relay) mayRead(c claim) bool { return r.allow(c, !r.Endpoint.Pressed(upload.Asking)) }

func (key relayKey) claim(inDemand bool) claim {
	switch {
	case !inDemand:
		return forNewTopic
	case key.isLong() || !key.filter.IsPlain(key.home):
		return forTopic
	}
	return forPlain
}

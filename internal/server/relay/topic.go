package relay

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// idleTicks is how long a page that was in demand is kept fresh without being asked for.
	idleTicks  = 2
	maxRelayed = 32
)

type relayKey struct {
	home   shard.Shard
	filter shard.Filter
	depth  uint8
}

func (key relayKey) isLong() bool { return key.depth != hot.UsualDepth }

// topic is what this peer has of one query's usual pages, or of its long ones.
type topic struct {
	relayKey
	matcher *shard.Matcher
	// own is this peer's vote, if it is a holder.
	own ownVote
	// unasked brings a root's poll the votes with which holders wake it.
	unasked chan pollAnswer
	// inDemand says that more than one request has come. Until then its reads count as those of a new topic.
	inDemand atomic.Bool

	mu sync.Mutex
	// pages are the latest, newest first, and changed is closed when another comes.
	pages   []*relayPage
	changed chan struct{}
	// fed says that it is being kept fresh, for as many more ticks as it has credit.
	fed      bool
	credit   int
	fedSince time.Time
	// lead is how many more of the latest requests were for this usual page than for a long one.
	lead int
	// askedBy is who last asked for this long page, at askedAt.
	askedBy peerid.ID
	askedAt time.Time
}

// topicFor fails if there have been too many new ones.
func (r *Relay) topicFor(key relayKey) (*topic, error) {
	if t, ok := r.topics.Get(key); ok {
		return t, nil
	}
	if !r.newTopics.Allow() {
		return nil, transport.ErrBusy
	}
	matcher, err := key.filter.Compile()
	if err != nil {
		return nil, err
	}
	t := &topic{relayKey: key, matcher: matcher, changed: make(chan struct{}), unasked: make(chan pollAnswer)}
	rival, _, _ := r.topics.PeekOrAdd(key, t)
	return cmp.Or(rival, t), nil
}

// noteRequest reports whether the topic needs a feed, and when its feed began.
func (t *topic) noteRequest() (unfed bool, since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	unfed = !t.fed
	t.inDemand.Store(t.fed)
	if t.fed, t.credit = true, idleTicks; unfed {
		t.credit, t.fedSince = 1, time.Now()
	}
	return unfed, t.fedSince
}

// spendCredit reports whether the feed goes on for another tick.
func (t *topic) spendCredit() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.credit--
	t.fed = t.credit >= 0
	return t.fed
}

// maxLead is how many requests of one kind a relay remembers against the other.
const maxLead = 8

// leadsAfter counts a request, and reports whether long pages have lately been asked for no more than this one.
func (t *topic) leadsAfter(long bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if long {
		t.lead = max(t.lead-1, -maxLead)
	} else {
		t.lead = min(t.lead+1, maxLead)
	}
	return t.fed && t.lead >= 0
}

// isAlone counts a request, and reports whether it would start a feed that nobody else has lately asked for.
func (t *topic) isAlone(asker peerid.ID, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	follows := t.askedBy != asker && now.Sub(t.askedAt) < idleTicks*hot.Tick
	t.askedBy, t.askedAt = asker, now
	return !t.fed && !follows
}

func (t *topic) kept() []*relayPage {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pages
}

// watch returns the newest page, which may be nil, and what is closed when the next comes.
func (t *topic) watch() (newest *relayPage, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.pages) > 0 {
		newest = t.pages[0]
	}
	return newest, t.changed
}

func (t *topic) newest() *relayPage {
	page, _ := t.watch()
	return page
}

// offer takes a page if it is better than the last. It keeps only one of each tick.
func (t *topic) offer(page hot.Page, networkNow time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next, before := t.pageOf(page), t.pages
	if len(before) > 0 {
		last := before[0]
		if !next.betters(last, networkNow) {
			return
		}
		if time.Since(last.fetched) < oneWave && last.isProven(networkNow) && last.isSigned() == next.isSigned() {
			next.fetched, before = last.fetched, before[1:]
		} else if next.repeats(last) {
			before = before[1:] // or it would push out the earlier ones, in which readers' second pages lie
		}
	}
	t.pages = append([]*relayPage{next}, before[:min(len(before), hot.PagesKept-1)]...)
	close(t.changed)
	t.changed = make(chan struct{})
}

// await returns the newest page once it will do, or else after some time.
func (t *topic) await(ctx context.Context, patience time.Duration, willDo func(*relayPage) bool) *relayPage {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		page, changed := t.watch()
		if page != nil && willDo(page) || ctx.Err() != nil {
			return page
		}
		async.Await(ctx, changed)
	}
}

package search

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/text"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// A relay serves its page while it fetches the next, so a reader seldom waits for one.
	refreshAfter = 900 * time.Millisecond
	servedFor    = 2500 * time.Millisecond
	// parentsFor is how long a relay keeps to the relays that it reads from, unless they are slow.
	parentsFor = 10 * time.Second
	// forwardingTier is that of a contact which searches as an ordinary reader would.
	forwardingTier   = maxTier + 1
	newTopicHeadroom = 0.2
	maxRelayed       = 32
	maxRefreshes     = 8
)

var errNotRelayed = errors.New("relays serve only the first page of a term")

type relayKey struct {
	home   shard.Shard
	filter shard.Filter
	limit  uint8
	// A peer may serve in two tiers, and must not wait for itself.
	tier uint8
}

// relayCache is the pages that this peer serves as a relay.
type relayCache struct {
	mu         sync.Mutex
	topics     *simplelru.LRU[relayKey, *relayed]
	refreshing int
}

type relayed struct {
	page *relayPage
	// begun is when the last refresh began, and done is open while it lasts.
	begun time.Time
	done  chan struct{}

	// Only the refresh uses these.
	parents      []overlay.Route
	parentsUntil time.Time
}

// relayPage is the outcome of a scan, cut to a limit. It never changes.
type relayPage struct {
	coverage
	matches, shadows []*posting.Record
	fetched          time.Time
}

func newRelayCache() *relayCache {
	topics, _ := simplelru.NewLRU[relayKey, *relayed](maxRelayed, nil) // fails only for a size below 1
	return &relayCache{topics: topics}
}

func (p *relayPage) servable() bool {
	return p != nil && time.Since(p.fetched) < servedFor && time.Since(p.asOf) < maxAge
}

func (r *Reader) serveRelay(ctx context.Context, _ transport.Peer, request wire.Request[wire.Read]) (reply wire.Reply[wire.Page], err error) {
	read := &request.Body
	if !read.Shard.IsHome() || read.Low != (posting.ID{}) || read.High != shard.Top() ||
		read.Limit == 0 || int(read.Limit)+int(read.Extra) > maxLimit || read.Tier == 0 || read.Tier > forwardingTier || len(read.Filter.Text) > text.MaxQueryBytes {
		return reply, errNotRelayed
	}
	topic, page, done := r.relayedPage(relayKey{read.Shard, read.Filter, read.Limit + read.Extra, read.Tier})
	if !page.servable() && done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
		r.relayed.mu.Lock()
		page = topic.page
		r.relayed.mu.Unlock()
	}
	if !page.servable() {
		return reply, transport.ErrBusy
	}
	return wire.Reply[wire.Page]{Serving: true, Body: page.answer(read)}, nil
}

// relayedPage returns the page that is held, and the end of its refresh if one is under way.
func (r *Reader) relayedPage(key relayKey) (*relayed, *relayPage, <-chan struct{}) {
	cache := r.relayed
	cache.mu.Lock()
	defer cache.mu.Unlock()
	topic, ok := cache.topics.Get(key)
	if !ok {
		topic = &relayed{}
		cache.topics.Add(key, topic)
	}
	// A page that is being served is kept fresh, but a new one must wait for upload to spare.
	affordable := topic.page.servable() || r.Endpoint.Headroom() > newTopicHeadroom
	if old := topic.page; affordable && topic.done == nil && time.Since(topic.begun) >= refreshAfter && cache.refreshing < maxRefreshes {
		topic.begun, topic.done = time.Now(), make(chan struct{})
		cache.refreshing++
		r.workers.Go(func() {
			page := r.refresh(key, topic, old)
			cache.mu.Lock()
			defer cache.mu.Unlock()
			if page != nil {
				topic.page = page
			}
			close(topic.done)
			topic.done = nil
			cache.refreshing--
		})
	}
	return topic, topic.page, topic.done
}

// refresh runs the reader's own search, on the tier before this one or on the replicas.
func (r *Reader) refresh(key relayKey, topic *relayed, old *relayPage) *relayPage {
	matcher, err := key.filter.Compile()
	if err != nil {
		return nil
	}
	var work sync.WaitGroup
	defer work.Wait()
	ctx, cancel := context.WithTimeout(r.ctx, deadline)
	defer cancel()
	start := time.Now()
	s := &scan{Reader: r, home: key.home, pool: r.newPool(matcher, posting.ID{}, shard.Top()), relaying: true}
	// It asks for the whole depth, and makes do with what a reader needs.
	s.slack = min(extraRefs, int(key.limit)-1)
	s.want = int(key.limit) - s.slack
	if old != nil {
		s.lone = len(old.matches) >= s.want && old.fetched.Sub(old.matches[s.want-1].ID.Time()) < notYetDue-time.Second && old.servable()
		for _, record := range old.matches {
			s.pool.known[refOf(record)], s.have = record, append(s.have, refOf(record))
		}
	}
	if key.tier == forwardingTier {
		s.relays, s.lone, s.routes = true, false, r.routeFor(ctx, key.home, key.filter)
	} else if key.tier > 1 {
		s.relays, s.routes = true, r.parentsOf(ctx, &work, key, topic)
	}
	c := s.run(ctx)
	if time.Since(start) > 4*r.Endpoint.TypicalRTT() {
		topic.parentsUntil = time.Time{}
	}
	if !c.progressed {
		return nil
	}

	page := &relayPage{coverage: c, matches: c.undisputed(s.pool, c.floor), fetched: time.Now()}
	if depth := int(key.limit); len(page.matches) > depth {
		page.matches = page.matches[:depth]
		page.floor = page.matches[depth-1].ID
	}
	page.shadows = s.pool.versions(page.floor, func(v version) bool { return !v.result })
	for _, record := range slices.Concat(page.matches, page.shadows) {
		delete(page.marks, wire.MarkOf(record.ID))
	}
	return page
}

// parentsOf returns routes that recommend relays of the tier before this one.
func (r *Reader) parentsOf(ctx context.Context, work *sync.WaitGroup, key relayKey, topic *relayed) <-chan overlay.Route {
	const wanted = 3
	routes := make(chan overlay.Route, wanted+1)
	if time.Now().Before(topic.parentsUntil) && len(topic.parents) > 1 {
		for _, route := range topic.parents {
			routes <- route
		}
		return routes
	}
	topic.parents, topic.parentsUntil = nil, time.Now().Add(parentsFor)
	errand := wire.Errand{Query: queryOf(key.home, key.filter), Tier: key.tier - 1}
	found := r.Overlay.Route(ctx, key.home.Home, overlay.RouteOptions{
		Class: transport.Search, Note: wire.EncodeNote(errand), NoteBytes: adviceBytes, Paths: wanted,
	})
	work.Go(func() {
		for route := range found {
			if len(topic.parents) < cap(routes) {
				topic.parents = append(topic.parents, route)
				routes <- route
			}
		}
	})
	return routes
}

func (p *relayPage) answer(read *wire.Read) wire.Page {
	page := wire.Page{
		Floor: p.floor, AgeMS: uint32(time.Since(p.asOf).Milliseconds()), Partial: p.doubtful, Responders: p.responders,
	}
	size := 0
	for i, record := range p.matches {
		if ref := refOf(record); read.Brief || i >= int(read.Limit) || slices.Contains(read.Have, ref) {
			page.Refs = append(page.Refs, ref)
			continue
		}
		page.Records = append(page.Records, record.Raw)
		if size += len(record.Raw); size > wire.MaxPageBytes {
			page.Floor = record.ID
			break
		}
	}
	for _, record := range p.shadows {
		if read.Brief || len(p.shadows) > wire.FewShadows {
			page.Marks = append(page.Marks, wire.MarkOf(record.ID))
		} else {
			page.Records = append(page.Records, record.Raw)
		}
	}
	for mark := range p.marks {
		page.Marks = append(page.Marks, mark)
	}
	// Without all its marks a page could not stop another from bringing a deleted post back.
	if len(page.Marks) > 4*wire.MaxPageMarks {
		page.Marks, page.Partial = nil, true
	}
	return page
}

package run

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const (
	probeGap     = 200 * time.Millisecond
	probeFor     = 12 * time.Second
	firstPollGap = 100 * time.Millisecond
	lastPollGap  = 2 * time.Second
	// One import in this many is deleted.
	importsPerDelete = 20
)

// post is a post of this run that got an id.
type post struct {
	origin     *fleet.Peer
	generation int
	author     int
	id, text   string
	time       time.Time
	pending    bool // when it was published
}

// deletion is a post that its author has tried to delete.
type deletion struct {
	post
	saved atomic.Bool
}

// ledger is a list that many goroutines add to.
type ledger[T any] struct {
	mu    sync.Mutex
	items []T
}

func (l *ledger[T]) add(items ...T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, items...)
}

func (l *ledger[T]) all() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items)
}

// member finds an awake, honest peer for a request. The requests of those who
// are away go to the others, so the network gets its whole load.
func (r *runner) member(pick uint64) (client, bool) {
	peer := r.fleet.Pick(pick, (*fleet.Peer).Usable)
	return client{runner: r, peer: peer}, peer != nil
}

// sender is member, or one of the extras for a request of theirs if the run has any.
func (r *runner) sender(pick uint64, extra bool) (client, bool) {
	if !extra || r.Settings.Extras == 0 {
		return r.member(pick)
	}
	peer := r.fleet.Pick(pick, func(p *fleet.Peer) bool { return p.Task == plan.Extra && p.Awake() })
	return client{runner: r, peer: peer}, peer != nil
}

// restedMember is member, among those that have not lately made a heavy request.
func (r *runner) restedMember(request workload.Request, heavyAt map[*fleet.Peer]time.Duration) (client, bool) {
	const rest = 20 * time.Second
	peer := r.fleet.Pick(request.Pick, func(p *fleet.Peer) bool {
		last, made := heavyAt[p]
		return p.Usable() && (!made || request.Due-last > rest)
	})
	heavyAt[peer] = request.Due
	return client{runner: r, peer: peer}, peer != nil
}

// sendTraffic starts each request when it is due, whatever became of the others.
func (r *runner) sendTraffic() {
	r.requests.Go(r.sendImports)
	r.requests.Go(func() {
		heavyAt := map[*fleet.Peer]time.Duration{}
		for request := range r.load.Requests(r.Machine, r.fleet.Machines()) {
			if !r.until(request.Due) {
				return
			}
			c, ok := r.sender(request.Pick, request.Extra)
			if request.Heavy {
				c, ok = r.restedMember(request, heavyAt)
			}
			if ok && request.Due >= r.resumed {
				r.requests.Go(func() { c.send(request) })
			}
		}
	})
}

func (r *runner) sendImports() {
	s, rng := &r.Settings, r.plan.Rand("imports", 0)
	for i := range s.Import {
		past := r.load.Import(i)
		request := workload.Request{
			Due: time.Duration(float64(s.For) * float64(i) / float64(s.Import)), Pick: rng.Uint64(), Author: past.Author, Text: past.Text,
		}
		if i%importsPerDelete == 0 {
			request.DeleteAfter = 1 + time.Duration(rng.Float64()*float64(s.For-request.Due))
		}
		if past.Author%r.fleet.Machines() != r.Machine || request.Due < r.resumed {
			continue
		}
		if !r.until(request.Due) {
			return
		}
		if c, ok := r.member(request.Pick); ok {
			r.requests.Go(func() { c.write(request, past.Time) })
		}
	}
}

func (c client) send(request workload.Request) {
	page := api.Request{Query: request.Query, Loose: request.Loose}
	c.weight = request.Weight
	switch request.Kind {
	case workload.Search:
		if request.Pages > 0 {
			c.readPages(request.Due, request.Query+datesOf(request), request.Pages)
			return
		}
		first := c.search(request.Due, page, "")
		isEmpty := first.Err == "" && len(first.Answer.Results) == 0 && !first.Answer.Partial
		if page.Cursor = first.Answer.Next; request.PageOn && page.Cursor != "" {
			c.search(c.now(), page, "")
		} else if isEmpty && c.Settings.Suggestions && !request.Bare {
			c.call(c.now(), func(ctx context.Context, s *fleet.Session) error {
				_, err := s.Client.Suggestions(ctx, page)
				return err
			})
		}
	case workload.People:
		if page.Cursor = c.lookUp(request.Due, page, "").Answer.Next; request.PageOn && page.Cursor != "" {
			c.lookUp(c.now(), page, "")
		}
	case workload.ReadProfile:
		c.lookUp(request.Due, page, c.keyOf(request.Author))
	case workload.UpdateProfile:
		c.update(request.Due, request.Author, request.Profile)
	case workload.Publish:
		var backdated time.Time
		if request.Age > 0 {
			backdated = time.Now().Add(-request.Age)
		}
		c.write(request, backdated)
	case workload.DeletePast:
		c.removePast(request.Past)
	case workload.Follow:
		c.followAndReverse(request)
	case workload.Timeline:
		page.As = c.keyOf(request.Author)
		c.search(request.Due, page, "")
	}
}

func datesOf(request workload.Request) string {
	until := time.Now().Add(-request.Age).UTC()
	dates := " until:" + until.Format(time.RFC3339Nano)
	if request.Span > 0 {
		dates += " since:" + until.Add(-request.Span).Format(time.RFC3339Nano)
	}
	return dates
}

// removePast deletes a post that was loaded. Signing it again gives its id.
func (c client) removePast(n int) {
	record, err := c.load.Past.SignPost(n)
	if c.fail("signing a past post", err); err == nil {
		c.removeFully(post{author: c.load.Past.Post(n).Author, id: record.ID.String()})
	}
}

// write publishes a post and sees it through its life. It reports false if the post got no id.
func (c client) write(request workload.Request, backdated time.Time) (post, bool) {
	entry := c.publish(request.Due, request.Author, api.Draft{Text: request.Text, Time: backdated})
	p := post{
		origin: c.peer, generation: entry.Generation, author: request.Author,
		id: entry.Receipt.ID, text: request.Text, time: entry.Receipt.Time, pending: entry.Receipt.State == history.Pending,
	}
	if p.id == "" {
		return p, false
	}
	c.posts.add(p)
	if p.pending {
		c.requests.Go(func() { c.followUp(p, request.Due) })
	}
	if request.Probe {
		c.requests.Go(func() { c.probe(p, request.Pick+1, request.Extra) })
	}
	c.editLater(p, request)
	if request.DeleteAfter > 0 && c.until(request.Due+request.DeleteAfter) {
		// From another of the author's devices, as likely as not.
		if other, ok := c.sender(request.Pick+request.Pick%2, request.Extra); ok {
			other.removeFully(p)
		}
	}
	return p, true
}

// retry calls done at growing intervals, whenever the peer is awake, until it
// reports true or the peer has lost the disk of that generation.
func (c client) retry(generation int, done func() bool) {
	for gap := firstPollGap; c.sleep(gap) && !c.peer.Gone(); gap = min(lastPollGap, gap*5/4) {
		session := c.peer.Session()
		if session != nil && (session.Generation != generation || c.peer.Awake() && done()) {
			return
		}
	}
}

// followUp learns when a pending post is saved. If its peer was away
// at any time since the post was due, the wait is no fault of the network's.
func (c client) followUp(p post, due time.Duration) {
	c.auditing = false
	var last history.Poll
	settled := func() bool { return last.Receipt.State != "" && last.Receipt.State != history.Pending }
	c.retry(p.generation, func() bool {
		last = c.poll(p.id)
		return settled()
	})
	if !settled() {
		now := c.now()
		last = history.Poll{
			Op:      history.Op{Due: now, Start: now, End: now, Peer: c.peer.Index, Generation: p.generation},
			Receipt: history.Receipt{ID: p.id},
		}
	}
	if !c.peer.AwakeSince(c.Epoch.Add(due)) {
		last.Own = history.Away
	}
	if settled() || last.Own == history.Away && c.ctx.Err() == nil {
		c.rec.Add(last)
	}
}

// removeFully deletes a post, and asks again until the delete is saved.
func (c client) removeFully(p post) {
	d := &deletion{post: p}
	c.deletions.add(d)
	c.written.Add(1)
	try := func() history.Delete {
		entry := c.remove(c.now(), p.author, p.id)
		d.saved.Store(entry.State == history.Saved)
		return entry
	}
	if first := try(); first.State == history.Pending || first.Own == history.Away {
		c.retry(first.Generation, func() bool { return try().State != history.Pending })
	}
}

// probe looks for a new post from another peer until it is found.
func (r *runner) probe(p post, pick uint64, extra bool) {
	query, findable := workload.FindQuery(p.text, p.time)
	for end := r.now() + probeFor; findable && r.now() < end; pick++ {
		if c, ok := r.sender(pick, extra); ok {
			results := c.search(r.now(), api.Request{Query: query}, p.id).Answer.Results
			if slices.ContainsFunc(results, func(found *history.Post) bool { return found.ID == p.id }) {
				return
			}
		}
		if !r.sleep(probeGap) {
			return
		}
	}
}

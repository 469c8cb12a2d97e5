package overlay

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// maxHops bounds the requests of one attempt at a lookup.
	maxHops = 48
	// spareHops is the most beyond one for each path while our upload budget is spent.
	spareHops = 2
	// closerPeers is how many peers are named by one that does not cover a position.
	closerPeers = 4
	// hopTime is how long one request of a lookup is resent at least.
	// It is the longest round trip at which a post can be saved.
	hopTime = 4 * time.Second
	// quickHedges is how many hedges go out at the full pace before it slows.
	quickHedges = 3
	minHedge    = 20 * time.Millisecond
	maxHedge    = time.Second
)

// step is a peer's reply in a lookup.
type step[T any] struct {
	value T
	final bool          // the peer covers the position, and value is its answer
	peers []peerid.Peer // whom it named
	busy  bool
}

// path is a chain of requests that began at one contact. It gives one answer at most, so a
// contact that lies cannot be behind two.
type path struct {
	next    []peerid.Peer // nearest first
	waiting int
	done    bool
}

// walk gathers answers about a position over disjoint paths.
type walk[T any] struct {
	rt    *router
	pos   ring.Position
	class transport.Class
	ask   func(context.Context, peerid.Peer) step[T]
	// take is given each answer, and returns how many are wanted in all.
	take func(T) int
	want int
	// optional is set if the caller already has an answer, so that none from here will do.
	optional bool
	// hurried prefers quick contacts. Only searches do, because everyone finds the same ones quick.
	hurried bool
	// oneOfMany does not, since the caller waits for the slowest anyway.
	oneOfMany bool
	// needed, once it is closed, raises want to that of a search.
	needed <-chan struct{}
	// doubt is how many answers are needed beyond the usual. It was oldDoubt at the last tick, and
	// those that have been asked since are not late yet.
	doubt, oldDoubt int
	// refusals counts the peers that were busy. Beyond tolerated, each further one waits for a longer pause.
	refusals, tolerated int
	// promised, if set, counts the answers that have come in part, and need no hedge.
	promised *atomic.Int32
	// from, if set, are the peers at which paths begin, instead of our contacts.
	from []peerid.Peer
	// besides are asked only if there is nobody else. Liars may be why the others are silent.
	besides []peerid.Tag

	answers int
	starts  []peerid.Peer
	cold    bool // there are too few contacts, so paths may start from what other paths were told
	paths   []*path
	asked   map[peerid.ID]bool
	results chan result[T]
	// departure is that of a search's first requests. Later ones put no hedge off, since liars can cause them.
	departure transport.Departure
}

type result[T any] struct {
	step[T]
	path *path
}

// run returns when it has the answers it wants, when it has some and nobody is left to ask,
// or when ctx ends.
func (w *walk[T]) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithValue(ctx, soughtKey{}, w.pos))
	defer cancel()
	defer context.AfterFunc(w.rt.ctx, cancel)()
	w.results = make(chan result[T])
	for tries := 0; ; tries++ {
		w.rt.mu.Lock()
		if w.starts = w.from; len(w.from) == 0 {
			w.starts = w.rt.candidates(w.pos, w.hurried && !w.oneOfMany)
		}
		w.rt.mu.Unlock()
		if slices.ContainsFunc(w.starts, func(p peerid.Peer) bool { return !w.shuns(p) }) {
			w.starts = slices.DeleteFunc(w.starts, w.shuns)
		}
		w.cold, w.paths, w.asked = len(w.starts) < agreeingFor(w.class), nil, map[peerid.ID]bool{w.rt.id: true}
		w.attempt(ctx)
		if w.answers > 0 || w.optional || !async.Sleep(ctx, backoff(firstRetry/2, maxHedge, tries)) {
			return
		}
	}
}

func (w *walk[T]) shuns(p peerid.Peer) bool { return slices.Contains(w.besides, peerid.TagOf(p.ID)) }

// hopLimit leaves a slow link the time to resend a request.
func (rt *router) hopLimit() time.Duration { return max(hopTime, 4*rt.ep.TypicalRTT()) }

// hedgePace is how long a lookup's request has before another is sent.
func (rt *router) hedgePace(hurried bool) time.Duration {
	pace := rt.ep.TypicalRTT() * 3 / 2
	if hurried {
		pace = min(pace, rt.ep.LateRTT())
	}
	return max(pace, minHedge)
}

func (w *walk[T]) attempt(ctx context.Context) {
	pace := w.rt.hedgePace(w.hurried)
	timer := time.NewTimer(pace)
	defer timer.Stop()
	for ticks := 0; w.answers < w.want; {
		if !w.deterred() {
			for range w.want - w.answers - w.active() {
				w.start(ctx)
			}
		}
		if w.active() == 0 && (!w.deterred() || w.urgent() <= 0 || len(w.starts) == 0) {
			return
		}
		select {
		case r := <-w.results:
			w.receive(ctx, r)
		case <-w.needed:
			w.want, w.needed = max(w.want, agreeingFor(w.class)+btoi(w.hurried)), nil
		case <-timer.C:
			if left := time.Until(w.departure.At().Add(pace)); left > 0 {
				timer.Reset(left)
				continue
			}
			ticks++
			slowing := max(0, ticks-quickHedges)
			switch urgent := w.urgent(); {
			case w.deterred():
				if slowing = max(slowing, w.refusals-w.tolerated); urgent > 0 && !w.start(ctx) && w.active() == 0 {
					return
				}
			case urgent > 0 || ticks > quickHedges:
				w.hedge(ctx, max(urgent+w.spares(ticks), 1))
			}
			w.oldDoubt = w.doubt
			timer.Reset(backoff(pace, max(pace, maxHedge), slowing))
		case <-ctx.Done():
			return
		}
	}
}

// spares is how many more are asked in a hedge than are lacking. A post waits for the slowest of some twenty lookups,
// and a page of lanes for that of up to 64, so their second hedge must not fail too.
func (w *walk[T]) spares(hedge int) int {
	if w.oneOfMany && hedge == 2 {
		return agreeingPaths
	}
	return btoi(w.hurried || w.class == transport.Publish && hedge == 2)
}

// urgent is the number of answers that are lacking of those that must agree. The rest can wait.
func (w *walk[T]) urgent() int {
	lacking := min(agreeingFor(w.class)+min(w.doubt, w.oldDoubt), w.want) - w.answers
	if w.promised != nil {
		lacking -= int(w.promised.Load())
	}
	return lacking
}

// deterred reports whether the position's contacts seem overloaded, so that asking one after
// another would keep them so.
func (w *walk[T]) deterred() bool { return w.refusals > w.tolerated }

// active is the number of paths that may yet give an answer.
func (w *walk[T]) active() (n int) {
	for _, p := range w.paths {
		n += btoi(!p.done && p.waiting > 0)
	}
	return n
}

func (w *walk[T]) hedge(ctx context.Context, starts int) {
	for _, p := range w.paths {
		if !p.done {
			w.send(ctx, p, &p.next)
		}
	}
	for range starts {
		w.start(ctx)
	}
}

func (w *walk[T]) start(ctx context.Context) bool {
	p := &path{}
	if !w.send(ctx, p, &w.starts) {
		return false
	}
	w.paths = append(w.paths, p)
	return true
}

// send asks the first peer of the queue that no path has asked.
func (w *walk[T]) send(ctx context.Context, p *path, queue *[]peerid.Peer) bool {
	limit := maxHops
	// Silence may be of our own making, and more requests would prolong it. But an answer shows that the first have
	// left, and neither a search nor a write's round lasts until the others time out.
	if w.rt.ep.PressedFor(w.class) && w.answers == 0 {
		limit = min(w.want+spareHops, limit)
	}
	for len(*queue) > 0 && len(w.asked) <= limit {
		peer := (*queue)[0]
		*queue = (*queue)[1:]
		if w.asked[peer.ID] {
			continue
		}
		w.asked[peer.ID] = true
		first := w.class == transport.Search && w.answers == 0 && len(w.paths) < w.want
		sent := w.rt.tasks.TryGo(func() {
			if first {
				w.departure.Note(w.rt.ep, w.class)
			}
			async.Send(ctx, w.results, result[T]{w.ask(ctx, peer), p})
		})
		p.waiting += btoi(sent)
		return sent
	}
	return false
}

func (w *walk[T]) receive(ctx context.Context, r result[T]) {
	p := r.path
	p.waiting--
	w.refusals += btoi(r.busy)
	if p.done {
		return
	}
	if w.cold {
		w.starts = append(w.starts, r.peers...)
	}
	if r.final {
		p.done = true
		w.answers++
		w.want = w.take(r.value)
		return
	}
	p.next = slices.DeleteFunc(append(p.next, r.peers[:min(len(r.peers), closerPeers)]...), w.shuns)
	rules := w.rt.cfg.Rules
	slices.SortFunc(p.next, func(a, b peerid.Peer) int {
		return cmp.Compare(distance(w.pos, rules.Position(a)), distance(w.pos, rules.Position(b)))
	})
	p.next = p.next[:min(len(p.next), closerPeers)]
	w.send(ctx, p, &p.next)
}

// candidates returns the peers from which to look for pos, best first: quick contacts that cover
// it, then nearby ones that may know better, then those that have let us down.
func (rt *router) candidates(pos ring.Position, hurried bool) []peerid.Peer {
	type ranked struct {
		peer peerid.Peer
		tier int
		cost float64
	}
	list := make([]ranked, 0, 3*minContacts)
	reach, now := contactReach(rt.cfg.Rules, rt.near.size()), rt.clock.Elapsed()
	add := func(m Member, rtt time.Duration, state health, busy bool) {
		if m.ID == rt.id || slices.ContainsFunc(list, func(r ranked) bool { return r.peer.ID == m.ID }) {
			return
		}
		if !hurried {
			rtt = 0
		}
		if busy {
			rtt += hopTime // after all others that cover it
		} else if rt.ep.Short(m.ID) {
			rtt += hopTime / 2 // or the quickest, who are everybody's contacts, would have none left for their shards
		}
		// The random factor spreads the load over contacts that are about as quick.
		r := ranked{m.Peer, 2 * int(state), float64(rtt+time.Millisecond) * (1 + rt.rng.Float64()/2)}
		if far := distance(pos, m.Pos); far > reach {
			r.tier, r.cost = r.tier+1, float64(far)
		}
		if rt.distrusted(m.ID) || rt.near.suspected(m.ID) {
			r.tier += 2 * int(failed+1)
		}
		list = append(list, r)
	}
	contacts, around := rt.contacts.near(pos, minContacts), rt.near.around(pos, closerPeers)
	if rt.cfg.Rules.Wide && rt.tooFar(pos) {
		contacts, around = pick(rt.rng, rt.contacts.near(pos, max(int(reach/spacing(rt.near.size())), minContacts)), minContacts), nil
	}
	for _, c := range contacts {
		add(c.Member, c.rtt, c.state, now < c.busyUntil)
	}
	if len(around) > 0 {
		unknownRTT := 2 * rt.ep.TypicalRTT()
		for _, m := range pick(rt.rng, around, closerPeers) {
			add(m, unknownRTT, healthy, false)
		}
	}
	if len(list) < minContacts {
		for _, p := range rt.others.seeds {
			add(rt.place(p), 0, failed, false)
		}
	}
	slices.SortFunc(list, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.cost, b.cost)) })
	peers := make([]peerid.Peer, len(list))
	for i, r := range list {
		peers[i] = r.peer
	}
	return peers
}

// closer returns the live peers that we know nearest to pos, for an asker that we cannot answer.
func (rt *router) closer(pos ring.Position, asker peerid.ID) []peerid.Peer {
	var known []Member
	for _, c := range rt.contacts.near(pos, closerPeers) {
		if c.state == healthy {
			known = append(known, c.Member)
		}
	}
	known = append(known, rt.near.around(pos, closerPeers/2+1)...)
	slices.SortFunc(known, func(a, b Member) int { return cmp.Compare(distance(pos, a.Pos), distance(pos, b.Pos)) })
	var peers []peerid.Peer
	for _, m := range slices.Compact(known) {
		if len(peers) < closerPeers && m.ID != rt.id && m.ID != asker && !rt.near.suspected(m.ID) && !rt.distrusted(m.ID) {
			peers = append(peers, m.Peer)
		}
	}
	return peers
}

// named cleans a list of peers from the wire.
func (rt *router) named(peers []peerid.Peer) []peerid.Peer {
	clean := make([]peerid.Peer, 0, RoutePeers)
	for _, p := range peers[:min(len(peers), RoutePeers)] {
		if rt.admissible(p) && !slices.ContainsFunc(clean, func(q peerid.Peer) bool { return q.ID == p.ID }) {
			clean = append(clean, p)
		}
	}
	return clean
}

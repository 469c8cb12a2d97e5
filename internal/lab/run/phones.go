package run

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// phone is a peer whose member searches as soon as it opens, and keeps one live search until it closes.
type phone struct {
	client
	rng          *rand.Rand
	watched      string
	stopWatching func()
}

// openPhone takes over a phone that is open already.
func (r *runner) openPhone(p *fleet.Peer) *phone {
	ph := &phone{client: client{runner: r, peer: p, occasion: history.Opening}, rng: r.plan.Rand("phone", p.Index)}
	ph.watched = r.load.Query(ph.rng)
	ph.stopWatching = ph.watch(ph.watched)
	return ph
}

func (ph *phone) suspend() (open func()) {
	ph.stopWatching()
	resume := ph.peer.Suspend()
	return func() {
		resume()
		due, request := ph.now(), api.Request{Query: ph.load.Query(ph.rng)}
		if due < ph.Settings.For && ph.ctx.Err() == nil {
			ph.requests.Go(func() { ph.search(due, request, "") })
			ph.stopWatching = ph.watch(ph.watched)
		}
	}
}

// watch keeps a live search open, from when the peer is ready until the traffic ends. It is there for its load.
func (c client) watch(query string) (stop func()) {
	ctx, cancel := context.WithDeadline(c.ctx, c.Epoch.Add(c.Settings.For))
	c.requests.Go(func() {
		defer cancel()
		for again := true; again; again = async.Sleep(ctx, time.Second) {
			if session := c.peer.Session(); session != nil {
				session.Client.Watch(ctx, api.Request{Query: query})(func(api.Event, error) bool { return true })
			}
		}
	})
	return cancel
}

// jump moves a link between its two round trips.
func (r *runner) jump(p *fleet.Peer) {
	r.absences(p, history.SlowLink, r.plan.Jumps(p.Index), func() (back func()) {
		p.Host.SetLink(p.SlowLink())
		return func() { p.Host.SetLink(p.Link) }
	})
}

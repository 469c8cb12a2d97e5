package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A hot term's home is needed by neither writers nor readers, because its contacts hand out an
// outline of it. They have it from a few keepers just beyond the holders, and only those ask the home.
const (
	keepers, keepersAsked = 12, hot.Paths
	// keptFor is how long a keeper answers from one look at the home.
	keptFor = 500 * time.Millisecond
	// outlineSpan is how far back an outline lists lanes, so that posts which were held up still find theirs.
	outlineSpan = 90 * time.Second
	maxOutlines = 64
	// stragglerTime is how long the rest get once four have answered, unless five are of one mind.
	stragglerTime = 250 * time.Millisecond
)

// A contact asks for an outline every outlineEvery, and after a failure sooner.
const outlineEvery, retryOutline = 2 * time.Second, 600 * time.Millisecond

// outlineCache is the outlines that this peer has as a contact, and as a keeper.
type outlineCache struct {
	mu    sync.Mutex
	homes *simplelru.LRU[outlineKey, *keptOutline]
}

type outlineKey struct {
	home   ring.Position
	keeper bool
}

type keptOutline struct {
	hot.Outline
	// begun is when the last request for it began, and done is open while that lasts.
	begun time.Time
	done  chan struct{}
}

func newOutlineCache() *outlineCache {
	homes, _ := simplelru.NewLRU[outlineKey, *keptOutline](maxOutlines, nil) // fails only for a size below 1
	return &outlineCache{homes: homes}
}

// peek returns a contact's outline. Its lanes stay good however old it is.
func (c *outlineCache) peek(home ring.Position) hot.Outline { return c.get(outlineKey{home: home}) }

func (c *outlineCache) get(key outlineKey) hot.Outline {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept, ok := c.homes.Peek(key); ok {
		return kept.Outline
	}
	return hot.Outline{}
}

// renew fetches an outline in the background unless that was begun within the pause, and returns the end of a fetch that is under way.
func (r *Relay) renew(key outlineKey, pause time.Duration) <-chan struct{} {
	c := r.outlines
	c.mu.Lock()
	defer c.mu.Unlock()
	kept, ok := c.homes.Get(key)
	if !ok {
		if !r.newTopics.Allow() {
			return nil
		}
		kept = &keptOutline{}
		c.homes.Add(key, kept)
	}
	if kept.done == nil && time.Since(kept.begun) >= pause && r.mayRead(forOutline) {
		kept.begun, kept.done = time.Now(), make(chan struct{})
		r.workers.Go(func() {
			fetched, ok := r.fetchOutline(key)
			c.mu.Lock()
			defer c.mu.Unlock()
			if ok {
				kept.Outline = fetched
			} else {
				kept.begun = time.Now().Add(retryOutline - pause)
			}
			close(kept.done)
			kept.done = nil
		})
	}
	return kept.done
}

func (r *Relay) refreshOutline(home ring.Position) {
	r.renew(outlineKey{home: home}, outlineEvery)
}

// serveOutline answers as a keeper.
func (r *Relay) serveOutline(ctx context.Context, home shard.Shard) (reply wire.Reply[wire.Page], err error) {
	if !r.Overlay.View().Covers(home.Home) {
		return reply, errNotRelayed
	}
	key := outlineKey{home: home.Home, keeper: true}
	if done := r.renew(key, keptFor); done != nil {
		async.Await(ctx, done)
	}
	kept := r.outlines.get(key)
	encoded := kept.Encode()
	if encoded == nil {
		return reply, transport.ErrBusy
	}
	page := wire.Page{Handovers: kept.Lanes, Since: encoded.Since, Vacant: encoded.Vacant, AgeMS: encoded.AgeMS}
	return wire.Reply[wire.Page]{Serving: true, Body: page}, nil
}

// fetchOutline asks a quorum of the keepers, or of the replicas if this peer is a keeper or sees too few.
func (r *Relay) fetchOutline(key outlineKey) (o hot.Outline, ok bool) {
	ctx, cancel := context.WithTimeout(r.ctx, search.Deadline)
	defer cancel()
	home := shard.Shard{Home: key.home}
	first := posting.OrderAt(r.Verifier.Now().Add(-outlineSpan))
	read := wire.Read{Shard: home, Low: posting.FirstAt(first), High: shard.Top(), Relaying: true}

	var routes <-chan overlay.Route
	var spare []peerid.Peer
	if near := r.Overlay.View().Successors(key.home, overlay.RoutePeers+keepers); !key.keeper && len(near) >= overlay.RoutePeers+2*keepersAsked {
		spare = r.drawn(near[overlay.RoutePeers:], keepers)
	} else {
		routes = r.Overlay.Route(ctx, key.home, overlay.RouteOptions{Class: transport.Search})
	}
	method := wire.ReadMethod
	if routes == nil {
		method = wire.RelayMethod
	}
	round := quorum.Start(ctx, r.Client, routes, quorum.Call(r.Client, method, read))
	defer round.Close()
	round.AllSeven = routes != nil
	var hedgeAt, settleAt time.Time
	overruled := false
	for more := keepersAsked; ; {
		if !time.Now().Before(hedgeAt) || !round.Waiting() {
			for ; more > 0 && len(spare) > 0; more, spare = more-1, spare[1:] {
				round.AskRelay(quorum.Target{Peer: spare[0], Role: wire.AsRelay})
			}
			more, hedgeAt = 2, time.Now().Add(2*stragglerTime)
			round.WakeAt(hedgeAt)
		}
		if !round.Next() {
			return o, ok
		}
		round.AskStandbys()
		var all []hot.Outline
		for _, a := range slices.Concat(round.Answers(), round.Relayed()) {
			if page := a.Body; !page.MayLack() && page.Floor.Order() <= first {
				all = append(all, hot.OutlineOf(wire.Outline{Since: page.Since, Vacant: max(page.Vacant, first), AgeMS: page.AgeMS}, page.Handovers, a.Asked))
			}
		}
		if o, ok = hot.Agreed(home, all, round.NeedsToConfirm()); ok && settleAt.IsZero() {
			settleAt = time.Now().Add(stragglerTime)
			round.WakeAt(settleAt)
		}
		// One liar among five can give a new term a past, and it takes a sixth to outvote it.
		isYounger := func(one hot.Outline) bool { return one.Since > o.Since }
		if ok && !overruled && len(spare) > 0 && quorum.Count(all, isYounger) == len(all)-1 {
			overruled, hedgeAt = true, time.Now()
			continue
		}
		if ok && (fiveAgree(all) || !round.Waiting() || !time.Now().Before(settleAt)) {
			return o, true
		}
	}
}

func fiveAgree(all []hot.Outline) bool {
	return slices.ContainsFunc(all, func(one hot.Outline) bool {
		agrees := func(other hot.Outline) bool { return other.Since == one.Since && len(other.Lanes) == len(one.Lanes) }
		return quorum.Count(all, agrees) >= ring.Replicas
	})
}

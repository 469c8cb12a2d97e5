package quorum

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// timeToStore is what each request gets before any appeal, and as long as a grievance takes to ripen. No neighbour
	// can hasten a slow disk, and once that has the record it answers a retry at once.
	timeToStore = 3 * RoundTime
	// appealAfter is the wait for a replica's own answer, and then for each neighbour's.
	appealAfter = 300 * time.Millisecond
	// maxBailiffs is the number of neighbours that one appeal goes to: one more than the replica's accomplices.
	maxBailiffs = 4
	// appealRate keeps a backlog at swamped replicas from doubling their load.
	appealRate, appealBurst = 4, 32
	maxGrievances           = 256
)

var errNotSummonable = errors.New("the request is too long for a summons")

// grievances are a writer's against the replicas that have ignored it. The zero value is ready.
type grievances struct {
	mu      sync.Mutex
	against *simplelru.LRU[peerid.ID, jury.Grievance]
	appeals *rate.Limiter
	// busy are the neighbours that have had no room for an appeal.
	busy *simplelru.LRU[peerid.ID, jury.Respite]
}

func (g *grievances) note(replica peerid.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.against == nil {
		g.against, _ = simplelru.NewLRU[peerid.ID, jury.Grievance](maxGrievances, nil) // fails only for a size below 1
		g.busy, _ = simplelru.NewLRU[peerid.ID, jury.Respite](maxGrievances, nil)
		g.appeals = rate.NewLimiter(appealRate, appealBurst)
	}
	grievance, _ := g.against.Get(replica)
	g.against.Add(replica, grievance.With(time.Now()))
}

func (g *grievances) ripe(replica peerid.ID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.against == nil {
		return false
	}
	grievance, ok := g.against.Peek(replica)
	return ok && grievance.Ripe(time.Now())
}

// mayTrouble reports whether a neighbour may be appealed to now. It must follow note.
func (g *grievances) mayTrouble(bailiff peerid.ID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	respite, _ := g.busy.Peek(bailiff)
	return respite.Over(time.Now())
}

// heardFrom follows an appeal to a neighbour.
func (g *grievances) heardFrom(bailiff peerid.ID, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if respite, _ := g.busy.Get(bailiff); errors.Is(err, transport.ErrBusy) {
		g.busy.Add(bailiff, respite.Prolonged(time.Now()))
	} else if err == nil {
		g.busy.Remove(bailiff)
	}
}

// noteGrievances follows a round. If it was a writer's and has run out of time, those who never answered have held it up.
// So may any of the five, if enough have served to make a precedent against their excuses.
func (r *Round[T]) noteGrievances() {
	if r.final || !r.Expired() {
		return
	}
	precedent := len(r.Heard()) >= ring.Quorum-1
	for _, p := range r.asked {
		if (p.Waiting || p.Answer == nil) && !p.declined || precedent && r.roster.vouchesFor(p.ID) {
			r.driver.client.grievances.note(p.ID)
		}
	}
}

// insist sends a writer's request to a replica. If that has been holding us up, and still does, its neighbours deliver the request too.
func insist[Req, Rep any](ctx context.Context, c *Client, method transport.Method[Req, wire.Reply[Rep]], to peerid.Peer, request Req) (wire.Reply[Rep], error) {
	// A writer that is short of upload may be failing for that reason.
	if !c.grievances.ripe(to.ID) || c.Endpoint.Pressed(upload.Posting) {
		reply, err := method.Call(ctx, c.Endpoint, to, request)
		if reply.Serving && putsOff(reply.Body) {
			c.grievances.note(to.ID) // three of these end a round before its time
		}
		return reply, err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	served := make(chan wire.Reply[Rep], 1)
	calls.Go(func() {
		defer close(served)
		if !async.Sleep(ctx, max(appealAfter, 3*c.Endpoint.TypicalRTT())) {
			return
		}
		if !c.grievances.appeals.Allow() || !c.Endpoint.AllowRedundant() {
			return
		}
		if reply, ok := appeal[Rep](ctx, c, method.Code, to, request); ok {
			served <- reply
			cancel()
		}
	})
	reply, err := method.Call(ctx, c.Endpoint, to, request)
	if err != nil || !reply.Serving || len(reply.Set) > 0 || putsOff(reply.Body) || c.Overlay.Distrusted(to.ID) {
		if delivered, ok := <-served; ok {
			return delivered, nil
		}
	}
	return reply, err
}

func putsOff(body any) bool {
	answer, ok := body.(interface{ PutsOff() bool })
	return ok && answer.PutsOff()
}

// appeal has a replica's neighbours summon it, one after another, and returns the first reply that it has signed.
func appeal[Rep any](ctx context.Context, c *Client, code uint8, to peerid.Peer, request any) (wire.Reply[Rep], bool) {
	summons, err := summonsFor(to, code, request)
	if err != nil {
		return wire.Reply[Rep]{}, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	replies := async.NewInbox[wire.Reply[Rep]]()
	for i, bailiff := range c.bailiffs(ctx, to) {
		calls.Go(func() {
			if !async.Sleep(ctx, time.Duration(i)*max(appealAfter, 3*c.Endpoint.TypicalRTT())) {
				return
			}
			reply, err := summon[Rep](ctx, c, bailiff, summons)
			if c.grievances.heardFrom(bailiff.ID, err); err == nil {
				replies.Put(reply)
				cancel()
			}
		})
	}
	if calls.Wait(); !async.Ready(replies.Ready()) {
		return wire.Reply[Rep]{}, false
	}
	return replies.Take(), true
}

func summonsFor(replica peerid.Peer, code uint8, request any) (wire.Summons, error) {
	encoded, err := cbor.Marshal(request)
	summons := wire.Summons{Replica: replica, Code: code, Request: encoded, Nonce: rand.Uint64()}
	if err == nil && !summons.Valid() {
		err = errNotSummonable
	}
	return summons, err
}

// summon has one neighbour deliver a summons, and returns the reply if the replica has signed it.
func summon[Rep any](ctx context.Context, c *Client, bailiff peerid.Peer, s wire.Summons) (wire.Reply[Rep], error) {
	var reply wire.Reply[Rep]
	answer, err := wire.AppealMethod.Call(ctx, c.Endpoint, bailiff, s)
	if err != nil {
		return reply, err
	}
	if !network.Verify(s.Replica.ID[:], s.Message(answer.Reply), answer.Signature) {
		return reply, transport.ErrBadReply
	}
	err = transport.Decode(answer.Reply, &reply)
	return reply, err
}

// bailiffs returns some of the members that follow a replica, in random order.
func (c *Client) bailiffs(ctx context.Context, replica peerid.Peer) []peerid.Peer {
	how := overlay.RouteOptions{Class: transport.Publish, Sparing: true, Habitual: true}
	for route := range c.Overlay.Route(ctx, c.Overlay.Place(replica), how) {
		// A contact that leaves the replica out has seen it evicted.
		if len(route.Peers) > 0 && route.Peers[0] == replica {
			peers := slices.DeleteFunc(slices.Clone(route.Peers[1:]), func(p peerid.Peer) bool {
				return !c.grievances.mayTrouble(p.ID) || c.Endpoint.Short(p.ID) // it would only pay for a refusal
			})
			rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
			return peers[:min(len(peers), maxBailiffs)]
		}
	}
	return nil
}

package notice

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	maxGathering = 256
	// postsFollowIn is how long after a notice its lanes hold a page: a writer looks, and is admitted, before it writes.
	postsFollowIn = 700 * time.Millisecond
	// A replica says the same again after attestAgain, since the heralds may have changed.
	attestAgain = 3 * time.Second
	// A member takes in so many new notices of each kind. The true rates bring its neighbourhood about one of each in half a minute.
	newsRate, newsBurst = 1, 32
)

var errUnproven = errors.New("the home's replicas have not signed that, or it is no news")

// Config is what a Crier is made of.
type Config struct {
	// Client may be filled in after New, but before Serve.
	*quorum.Client
	Key     ed25519.PrivateKey
	Network [16]byte
	Now     func() time.Time
	// Rand must be safe for concurrent use.
	Rand *rand.Rand
}

// Crier is one member's part in notices: as a replica, a herald and a contact. It is safe for concurrent use.
type Crier struct {
	Config
	ctx                 context.Context
	calls               async.Group
	newLanes, newCrowds *rate.Limiter

	mu        sync.Mutex
	crowds    *simplelru.LRU[query, *crowd]
	attested  *simplelru.LRU[wire.Heat, time.Time]
	gathering *simplelru.LRU[wire.Heat, map[peerid.ID][]byte]
	board     board
	// held has, by home, the range of the lane in which this peer last stored a new post.
	held *simplelru.LRU[ring.Position, shard.Range]
}

// New returns a Crier with an empty board.
func New(cfg Config) *Crier {
	c := &Crier{
		Config: cfg, newLanes: rate.NewLimiter(newsRate, newsBurst), newCrowds: rate.NewLimiter(newsRate, newsBurst),
		crowds: newLRU[query, *crowd](maxQueries), attested: newLRU[wire.Heat, time.Time](maxGathering),
		gathering: newLRU[wire.Heat, map[peerid.ID][]byte](maxGathering), board: newBoard(),
		held: newLRU[ring.Position, shard.Range](maxHomes),
	}
	c.ctx = c.calls.Open()
	return c
}

// Serve takes signatures and notices from the endpoint.
func (c *Crier) Serve() {
	wire.AttestMethod.Handle(c.Endpoint, c.serveAttest)
	wire.NoticeMethod.Handle(c.Endpoint, c.serveNotice)
}

// Close ends the calls that are out. The endpoint and the replica must be closed first.
func (c *Crier) Close() { c.calls.Close() }

// Lanes returns the lanes that a quorum of a home has lately had, the latest first.
func (c *Crier) Lanes(home ring.Position) []shard.Handover {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.lanes(home, 0, c.Now())
}

// LanesInUse leaves out those that are so new that the latest posts are still in others, or at the home.
func (c *Crier) LanesInUse(home ring.Position) []shard.Handover {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.lanes(home, postsFollowIn, c.Now())
}

// NoteLane records that this peer has stored a new post in a lane. Notices reach only a home's contacts, and a lane may lie anywhere.
func (c *Crier) NoteLane(lane shard.Shard) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held.Add(lane.Home, lane.Range)
}

// HoldsLane reports whether this peer stores one of the lanes that take a home's posts now.
func (c *Crier) HoldsLane(home ring.Position) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	held, ok := c.held.Peek(home)
	return ok && held.Contains(posting.OrderAt(c.Now()))
}

// Crowd returns the searches a second that a home's replicas have counted for a query, or 0.
// Their word stands for as long as it takes some number of searches to come at that rate.
func (c *Crier) Crowd(home ring.Position, hash uint32, searches float64) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.crowd(query{home, hash}, searches, c.Now())
}

// NoteReader counts a first page that this peer is asked for as a holder, and reports whether that makes a crowd.
func (c *Crier) NoteReader(home ring.Position, hash uint32, reader peerid.ID) (begun bool) {
	q := query{home, hash}
	c.mu.Lock()
	counted, ok := c.crowds.Get(q)
	if !ok {
		counted = &crowd{}
		c.crowds.Add(q, counted)
	}
	facts := counted.note(q, reader, c.Now())
	c.mu.Unlock()
	for _, h := range facts {
		if slices.Contains(replicasOf(c.Overlay.View(), home), c.Endpoint.ID()) {
			c.Attest(h)
		}
	}
	return len(facts) > 0 && facts[0].Level == 0
}

// Attest signs a fact about a home of which this peer is a replica, if it is news, and sends that to the heralds.
func (c *Crier) Attest(h wire.Heat) {
	if !IsNews(h, c.Now()) || !c.isDue(h) {
		return
	}
	attestation := wire.Attestation{Heat: h, Signature: ed25519.Sign(c.Key, h.Message(c.Network))}
	for _, herald := range heraldsOf(c.Overlay.View(), h.Home) {
		tell(c, wire.AttestMethod, herald.Peer, attestation)
	}
}

// isDue reports whether a fact has not lately been attested, and if so notes that it now is.
func (c *Crier) isDue(h wire.Heat) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, _ := c.attested.Get(h); time.Since(last) < attestAgain {
		return false
	}
	c.attested.Add(h, time.Now())
	return true
}

func tell[T any](c *Crier, method transport.Method[T, struct{}], to peerid.Peer, message T) {
	c.calls.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, quorum.RoundTime)
		defer cancel()
		_, _ = method.Call(ctx, c.Endpoint, to, message) // the other trees make up for a member that is away
	})
}

func (c *Crier) serveAttest(_ context.Context, from peerid.Peer, a wire.Attestation) (struct{}, error) {
	view, now, message := c.Overlay.View(), c.Now(), a.Heat.Message(c.Network)
	replicas := replicasOf(view, a.Heat.Home)
	if !IsNews(a.Heat, now) || !slices.Contains(replicas, from.ID) || !network.Verify(from.ID[:], message, a.Signature) {
		return struct{}{}, errUnproven
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	gathered, _ := c.gathering.Get(a.Heat)
	signed := map[peerid.ID][]byte{from.ID: a.Signature}
	n := wire.Notice{Heat: a.Heat}
	for _, id := range replicas {
		if id != from.ID {
			signed[id] = gathered[id]
		}
		if signed[id] != nil && len(n.Signers) < ring.Quorum {
			n.Signatures, n.Signers = append(n.Signatures, signed[id]...), append(n.Signers, peerid.TagOf(id))
		}
	}
	c.gathering.Add(a.Heat, signed)
	if len(n.Signers) < ring.Quorum {
		return struct{}{}, nil
	}
	if p := c.admit(n.Heat, now); p != nil && p.mayHerald(now) {
		c.pass(n, view, view.Arc)
	}
	return struct{}{}, nil
}

func (c *Crier) serveNotice(_ context.Context, _ peerid.Peer, n wire.Notice) (struct{}, error) {
	view, now := c.Overlay.View(), c.Now()
	signers := peerid.Resolve(n.Signers, replicasOf(view, n.Heat.Home))
	if !IsNews(n.Heat, now) || len(signers) < ring.Quorum {
		return struct{}{}, errUnproven
	}
	c.mu.Lock()
	p := c.board.find(n.Heat)
	known := p != nil && now.Sub(p.heard).Abs() < repeatEvery/2
	c.mu.Unlock()
	if known && n.Arc == nil {
		return struct{}{}, nil
	}
	if !network.VerifyEach(network.Verify, signers, n.Heat.Message(c.Network), n.Signatures) {
		return struct{}{}, errUnproven
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.admit(n.Heat, now); p != nil && n.Arc != nil && p.mayPass(now) && (n.Heat.Query == 0 || c.newCrowds.Allow()) {
		c.pass(n, view, *n.Arc)
	}
	return struct{}{}, nil
}

// admit puts a proven fact on the board, and returns nil if there have been too many. It needs c.mu.
func (c *Crier) admit(h wire.Heat, now time.Time) *pinned {
	if p := c.board.find(h); p != nil {
		p.heard = now
		return p
	}
	allowance := c.newLanes
	if h.Query != 0 {
		allowance = c.newCrowds
	}
	if !allowance.Allow() {
		return nil
	}
	return c.board.pin(h, now)
}

func (c *Crier) pass(n wire.Notice, view *overlay.View, arc ring.Arc) {
	for _, b := range branches(view, arc, c.Endpoint.ID(), c.Rand) {
		n.Arc = b.arc
		tell(c, wire.NoticeMethod, b.to, n)
	}
}

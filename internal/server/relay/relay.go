// Package relay is what a peer does for a hot term's other readers. As a contact it counts their lookups and advises
// them, and as a relay or keeper it fetches pages and outlines once and serves them to many.
package relay

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot/notice"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Config is what a relay is made of.
type Config struct {
	// Client may be filled in after New, but before Serve or Advise.
	*quorum.Client
	Key      ed25519.PrivateKey
	Notices  *notice.Crier
	Reader   *search.Reader
	Verifier *posting.Verifier
	// Rand must be safe for concurrent use.
	Rand *rand.Rand
}

// Relay is safe for concurrent use.
type Relay struct {
	Config
	heat     *heat
	outlines *outlineCache
	topics   *lru.Cache[relayKey, *topic]
	logs     *lru.Cache[relayKey, *changeLog]
	*rations

	ctx     context.Context
	workers async.Group
}

// New returns a relay.
func New(cfg Config) *Relay {
	r := &Relay{Config: cfg, heat: newHeat(), outlines: newOutlineCache(), rations: newRations()}
	r.topics, _ = lru.New[relayKey, *topic](maxRelayed) // fails only for a size below 1
	r.logs, _ = lru.New[relayKey, *changeLog](maxRelayed)
	r.ctx = r.workers.Open()
	return r
}

// Serve makes the peer a relay for those who ask.
func (r *Relay) Serve() {
	wire.RelayMethod.Handle(r.Endpoint, r.serveRelay)
	wire.ChangesMethod.Handle(r.Endpoint, r.serveChanges)
	wire.VoteMethod.Handle(r.Endpoint, r.serveVote)
}

// Close ends the work that relaying began. The endpoint must be closed first.
func (r *Relay) Close() { r.workers.Close() }

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

package replica

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// checksAPost is how many of a post's replicas ask whether its slot was granted.
const checksAPost = 9

type usedSlot struct {
	author posting.Key
	slot   posting.Slot
}

// spotChecks enforces the slots of the posts that come here, and remembers the authors that have failed a check.
type spotChecks struct {
	used     *lru.Cache[usedSlot, posting.Sum]
	suspects *lru.Cache[posting.Key, struct{}]
}

func newSpotChecks() spotChecks {
	used, _ := lru.New[usedSlot, posting.Sum](4096)
	suspects, _ := lru.New[posting.Key, struct{}](4096)
	return spotChecks{used, suspects}
}

// spotCheck takes a post on its author's word, unless it is drawn for a check.
func (r *Replica) spotCheck(ctx context.Context, e shard.Entry, pass *wire.Pass) error {
	post, id := e.Record, posting.SlotID(pass.Slot, e.Record.Sum)
	claim, err := r.Verifier.Open(slices.Concat(pass.Joint, []byte{byte(posting.Claim)}, post.Author[:], id[:28]))
	if err != nil || r.Verifier.Verify(post) != nil || !r.inForce(pass.Slot.Period) || int(pass.Slot.Number) >= r.Rules.Rate {
		return errNoAdmission
	}
	slot := usedSlot{post.Author, pass.Slot}
	if sum, used := r.spot.used.Get(slot); used && sum != post.Sum {
		r.spot.suspects.Add(post.Author, struct{}{})
		return errNoAdmission
	}
	if (r.spot.suspects.Contains(post.Author) || r.Rand.IntN(ring.Replicas*len(e.PostTerms())) < checksAPost) && !r.granted(ctx, post, claim) {
		r.spot.suspects.Add(post.Author, struct{}{})
		return errNoAdmission
	}
	r.spot.used.Add(slot, post.Sum)
	return nil
}

// granted asks the replicas that count the author's claims whether they hold this one.
func (r *Replica) granted(ctx context.Context, post, claim *posting.Record) bool {
	read := wire.Read{Shard: shard.Author(post.Author, shard.Claims), Low: claim.ID, High: claim.ID}
	round := quorum.Begin(ctx, r.Client, read.Shard.Home, overlay.RouteOptions{Class: transport.Publish, Sparing: true},
		quorum.Call(r.Client, wire.GrantedMethod, shard.KeyAt(read.Shard.Home, claim.ID)))
	defer round.Close()
	for round.Next() {
		yes := quorum.Count(round.Answers(), func(a quorum.Answer[bool]) bool { return a.Body })
		if no := len(round.Answers()) - yes; max(yes, no) >= ring.Quorum {
			return yes > no
		}
	}
	return false
}

func (r *Replica) serveGranted(_ context.Context, _ transport.Peer, request wire.Request[shard.Key]) (wire.Reply[bool], error) {
	at, _ := shard.SplitKey(request.Body[:])
	role := r.RoleAt(at)
	return reply(role, request.Named, role.Writes, r.holds(request.Body)), nil
}

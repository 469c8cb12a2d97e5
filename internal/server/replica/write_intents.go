package replica

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A replica keeps an intent on disk until its post comes, or it has looked for that under every term:
//
//	"intent/" | the post's ID  →  the intent

const (
	// maxIntents bounds the reads that strangers can set off. A writer whose intent is declined only waits longer.
	maxIntents = 8
	// intentPause lies between two passes over the open intents.
	intentPause = 5 * time.Second
)

func intentKey(id posting.ID) []byte { return append([]byte(metakey.IntentPrefix), id[:]...) }

func intentsIn(tx store.Reader) (intents []wire.Intent) {
	for _, encoded := range store.Under(tx, store.Meta, []byte(metakey.IntentPrefix)) {
		var intent wire.Intent
		if cbor.Unmarshal(encoded, &intent) == nil {
			intents = append(intents, intent)
		}
	}
	return intents
}

func (g *gate) serveIntend(
	_ context.Context, _ peerid.Peer, request wire.Request[wire.Intent],
) (wire.Reply[bool], error) {
	intent := &request.Body
	author, signed := intent.Author(g.r.Verifier)
	if !signed {
		return wire.Reply[bool]{}, posting.ErrMalformed
	}
	home := shard.Author(author, shard.Posts)
	role, taken := g.r.RoleAt(home.Home), false
	isNew := g.r.Clock.Now().Sub(intent.ID.Time()).Abs() < wire.IntentLife
	// A post that a cutoff may stop, or that belongs in a child, must first hear that from its write.
	if role.Writes && !role.Partial && isNew && len(g.r.handoversAt(home, intent.ID.Order())) == 0 {
		err := g.r.Store.Update(func(w store.Writer) error {
			taken = len(intentsIn(w)) < maxIntents && !mayBeCutOff(w, author, intent)
			if !taken || recordIn(w, home, intent.ID) != nil {
				return nil
			}
			return store.PutCBOR(w, store.Meta, intentKey(intent.ID), intent)
		})
		taken = taken && err == nil
		g.intended.Raise()
	}
	role = g.r.RoleAt(home.Home)
	return reply(role, request.Named, role.Writes, taken), nil
}

func mayBeCutOff(tx store.Reader, author posting.Key, intent *wire.Intent) bool {
	for _, cutoff := range purgesIn(tx, author) {
		if cutoff.ID.CutsOff(intent.ID, intent.Unheard) {
			return true
		}
	}
	return false
}

// settleIntents looks for the posts that have not come in time.
func (g *gate) settleIntents() {
	// A term may be flagged for long, so the looks for a post grow further apart.
	nextLook, _ := lru.New[posting.ID, time.Time](maxIntents) // fails only for a size below 1
	for {
		open := store.Peek(g.r.Store, intentsIn)
		for _, intent := range open {
			now := g.r.Clock.Now()
			if due, _ := nextLook.Get(intent.ID); now.Before(due) {
				continue
			}
			if g.isSettled(&intent) {
				// If this fails, the next pass looks again.
				_ = g.r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, intentKey(intent.ID)) })
			} else if intent.IsOver(now) {
				nextLook.Add(intent.ID, now.Add(now.Sub(intent.ID.Time())/4))
			}
		}
		if len(open) == 0 && !async.Await(g.r.ctx, g.intended) || !async.Sleep(g.r.ctx, intentPause) {
			return
		}
	}
}

// isSettled reports whether an intent's post is in its author's shard now, or surely under none of its terms.
func (g *gate) isSettled(intent *wire.Intent) (settled bool) {
	home := shard.Author(posting.AuthorOf(intent.Claim), shard.Posts)
	held := store.Peek(g.r.Store, func(tx store.Reader) *posting.Record { return recordIn(tx, home, intent.ID) })
	if hasPost := held != nil && held.Kind == posting.Post; hasPost || !intent.IsOver(g.r.Clock.Now()) {
		return hasPost
	}
	settled = true
	for _, term := range intent.Homes {
		found, sure := g.r.Find(g.r.ctx, shard.Shard{Home: term}, intent.ID)
		if found != nil && found.Kind == posting.Post {
			return g.r.keep([]shard.Entry{{Shard: home, Record: found}}, false) == nil
		}
		settled = settled && sure
	}
	return settled
}

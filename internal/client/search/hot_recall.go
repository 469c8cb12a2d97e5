package search

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
)

// maxRecalled is the number of hot queries that a reader remembers.
const maxRecalled = 32

// recall is the queries that have lately seemed hot to this reader, and the relays that served them.
type recall struct {
	served  *lru.Cache[hotQuery, servedBy]
	holders *lru.Cache[shard.Shard, heldBy]
}

type hotQuery struct {
	home   shard.Shard
	filter shard.Filter
}

type servedBy struct {
	relays []peerid.Peer
	at     time.Time
}

// noteServed remembers that a query seems hot, and which relays sent its first page, if any did.
func (c recall) noteServed(home shard.Shard, filter shard.Filter, relays []peerid.Peer) {
	c.served.Add(hotQuery{home, filter}, servedBy{relays, time.Now()})
}

// seemedHot reports whether a query has lately had relays, or replicas too busy to answer.
func (c recall) seemedHot(home shard.Shard, filter shard.Filter) bool {
	const lately = 30 * time.Second
	last, ok := c.served.Peek(hotQuery{home, filter})
	return ok && time.Since(last.at) < lately
}

// seemedHotAnywhere is seemedHot for a query's text, at whichever of its terms.
func (c recall) seemedHotAnywhere(query string) bool {
	return slices.ContainsFunc(c.served.Keys(), func(q hotQuery) bool {
		return q.filter.Text == query && c.seemedHot(q.home, q.filter)
	})
}

// lastServed returns the relays that may still have a later page of a search.
func (c recall) lastServed(home shard.Shard, p *pool) []peerid.Peer {
	if p.high == shard.Top() || p.low != (posting.ID{}) {
		return nil
	}
	if last, ok := c.served.Peek(hotQuery{home, p.matcher.Filter}); ok && time.Since(last.at) < (hot.PagesKept-1)*hot.Tick {
		return last.relays
	}
	return nil
}

type heldBy struct {
	holders lease.Set
	at      time.Time
}

// HoldersOf returns those whose votes count for a home. A ballot has one to spare, so they may be a little out of date.
func (r *Reader) HoldersOf(ctx context.Context, home shard.Shard) lease.Set {
	if holders := r.relayed.lastHolders(home); holders != nil {
		return holders
	}
	holders := r.LookUpHolders(ctx, home.Home)
	r.relayed.noteHolders(home, holders)
	return holders
}

// lastHolders returns those that four contacts have lately named, if any.
func (c recall) lastHolders(home shard.Shard) lease.Set {
	const keptFor = 20 * time.Second
	if last, ok := c.holders.Get(home); ok && hot.Age(last.at) < keptFor {
		return last.holders
	}
	return nil
}

func (c recall) noteHolders(home shard.Shard, holders lease.Set) {
	if len(holders) >= vote.Most {
		c.holders.Add(home, heldBy{holders, time.Now()})
	}
}

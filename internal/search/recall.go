package search

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// maxRecalled is the number of hot queries that a reader remembers.
const maxRecalled = 32

// recall is the queries that have lately seemed hot to this reader, and the relays that served them.
type recall struct {
	served *lru.Cache[hotQuery, servedBy]
}

type hotQuery struct {
	home   shard.Shard
	filter shard.Filter
}

type servedBy struct {
	relays []recommendation
	at     time.Time
}

// noteServed remembers that a query seems hot, and which relays sent its first page, if any did.
func (c recall) noteServed(home shard.Shard, filter shard.Filter, relays []recommendation) {
	c.served.Add(hotQuery{home, filter}, servedBy{relays, time.Now()})
}

// seemedHot reports whether a query has lately had relays, or replicas too busy to answer.
func (c recall) seemedHot(home shard.Shard, filter shard.Filter) bool {
	const lately = 30 * time.Second
	last, ok := c.served.Peek(hotQuery{home, filter})
	return ok && time.Since(last.at) < lately
}

// lastServed returns the relays that may still have a later page of a search.
func (c recall) lastServed(home shard.Shard, p *pool) []recommendation {
	if p.high == shard.Top() || p.low != (posting.ID{}) {
		return nil
	}
	if last, ok := c.served.Peek(hotQuery{home, p.matcher.Filter}); ok && time.Since(last.at) < (hot.PagesKept-1)*hot.Tick {
		return last.relays
	}
	return nil
}

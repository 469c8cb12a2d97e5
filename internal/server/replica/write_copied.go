package replica

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// copied counts the posts that repair brings, by their authors and the period in which they come.
type copied struct {
	mu     sync.Mutex
	counts *lru.Cache[arrivals, int]
}

type arrivals struct {
	author posting.Key
	at     ring.Position
	period uint64
}

func newCopied() *copied {
	counts, _ := lru.New[arrivals, int](4096) // fails only for a size below 1
	return &copied{counts: counts}
}

// isOverRate reports whether a post must wait for the word of three holders. One that is catching up cannot count.
func (r *Replica) isOverRate(e *shard.Entry, from peerid.ID) bool {
	at, c := e.Shard.Position(), r.gate.copied
	if role := r.RoleAt(at); e.Record == nil || e.Record.Kind != posting.Post || !role.Current || role.mayLack() {
		return false
	}
	key := arrivals{e.Record.Author, at, wire.PeriodAt(r.Clock.Now(), r.Rules.Period)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n, _ := c.counts.Get(key); n < r.Rules.Rate {
		c.counts.Add(key, n+1)
		return false
	}
	r.displaced.finishers.Add(finisher{e.Record.Sum, from}, struct{}{})
	s := r.table.Load().at(at)
	return s != nil && !r.mostHaveFinished(e.Record.Sum, s.Named)
}

package replica

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/text"
)

// mostHomes is more than any post has.
const mostHomes = 4 * text.MaxPostChars

// bareTombstones counts the homes in which each admitted tombstone has been stored without its post.
type bareTombstones struct {
	mu    sync.Mutex
	homes *lru.Cache[admittedTombstone, map[ring.Position]bool]
}

type admittedTombstone struct {
	id     posting.ID
	period uint64
}

func (b *bareTombstones) allow(e *shard.Entry, period uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.homes == nil {
		b.homes, _ = lru.New[admittedTombstone, map[ring.Position]bool](256)
	}
	key := admittedTombstone{e.Record.ID, period}
	b.homes.ContainsOrAdd(key, map[ring.Position]bool{})
	homes, _ := b.homes.Get(key)
	if len(homes) < mostHomes {
		homes[e.Shard.Home] = true
	}
	return homes[e.Shard.Home]
}

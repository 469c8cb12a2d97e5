package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// A neighbour that is further behind than this compares summaries instead. Most naps are shorter.
	changesKept    = 6 * time.Minute
	maxChangesKept = 16384
)

// changelog lists what was stored lately, so that neighbours copy each new entry for eight bytes
// of heartbeat, with no comparing of sets that are always a few writes apart.
type changelog struct {
	run uint32

	mu      sync.Mutex
	first   uint64 // the sequence number of changes[0]
	changes []change
	synced  map[uint64]shard.Key // by tag
	open    map[*batch]struct{}
	// claims are the shards of that content that have been written to since they were last taken.
	claims map[ring.Position]struct{}
}

// change is one entry, or a bulk copy into a span if tag is 0.
type change struct {
	span span
	tag  uint64
	at   time.Time
}

// batch is one update of the store. It is logged before its sync, so that nothing can be in the
// store and not in the log, and readers of the log wait for that sync.
type batch struct {
	keys map[uint64]shard.Key
	done chan struct{}
}

func newChangelog(run uint32) *changelog {
	return &changelog{run: run | 1, synced: map[uint64]shard.Key{}, open: map[*batch]struct{}{}, claims: map[ring.Position]struct{}{}}
}

// begin logs entries, given by tag, that are about to be synced. finish must follow.
func (l *changelog) begin(keys map[uint64]shard.Key, bulk bool) *batch {
	b, now := &batch{done: make(chan struct{})}, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[b] = struct{}{}
	hull := span{Lo: ^ring.Position(0)}
	for tag, key := range keys {
		at, _ := shard.SplitKey(key[:])
		hull = span{Lo: min(hull.Lo, at), Hi: max(hull.Hi, at)}
		if (shard.Shard{Home: at}).Content() == shard.Claims && len(l.claims) < maxChangesKept {
			l.claims[at] = struct{}{}
		}
		if !bulk {
			l.changes = append(l.changes, change{span{Lo: at, Hi: at}, tag, now})
		}
	}
	if bulk {
		l.changes = append(l.changes, change{span: hull, at: now})
	} else {
		b.keys = keys
	}
	for len(l.changes) > maxChangesKept || now.Sub(l.changes[0].at) > changesKept {
		delete(l.synced, l.changes[0].tag)
		l.changes, l.first = l.changes[1:], l.first+1
	}
	return b
}

func (l *changelog) finish(b *batch, synced bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if synced {
		maps.Copy(l.synced, b.keys)
	}
	delete(l.open, b)
	close(b.done)
}

// takeClaims returns and forgets the positions where claims may have been stored.
func (l *changelog) takeClaims() []ring.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.claims)
	return slices.Collect(maps.Keys(l.claims))
}

// key returns the key of a lately stored entry.
func (l *changelog) key(tag uint64) (shard.Key, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key, ok := l.synced[tag]
	return key, ok
}

// unknown returns the tags that are not those of lately stored entries.
func (l *changelog) unknown(tags []uint64) []uint64 {
	return slices.DeleteFunc(tags, func(tag uint64) bool {
		_, known := l.key(tag)
		return known
	})
}

// since fills in what has changed on an arc after a cursor, and returns once all of that can be fetched.
func (l *changelog) since(ctx context.Context, cursor wire.Cursor, arc ring.Arc, reply *wire.Polled) error {
	l.mu.Lock()
	end := l.first + uint64(len(l.changes))
	reply.Cursor = wire.Cursor{Run: l.run, Seq: end}
	asked := spansOf(arc)
	if cursor.Run != l.run || cursor.Seq < l.first || cursor.Seq > end {
		reply.Changed, cursor.Seq = asked, end
	}
	for i, c := range l.changes[cursor.Seq-l.first:] {
		if len(reply.Changes) == wire.MaxChanges || len(reply.Changed) == wire.MaxStretches {
			reply.Cursor.Seq, reply.More = cursor.Seq+uint64(i), true
			break
		}
		switch {
		case !asked.overlaps(c.span):
		case c.tag == 0:
			reply.Changed = spans(reply.Changed).plus(c.span)
		default:
			reply.Changes = append(reply.Changes, c.tag)
		}
	}
	unsynced := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()

	for _, b := range unsynced {
		select {
		case <-b.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

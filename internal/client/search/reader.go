// Package search is the reading side of a peer. It finds a term's replicas or relays, merges and
// verifies their pages, and says how complete the result is.
package search

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Config is what a reader is made of.
type Config struct {
	// Client may be filled in after New, but before any search.
	*quorum.Client
	Store    store.Store
	Verifier *posting.Verifier
	// Rand must be safe for concurrent use.
	Rand *rand.Rand
	// Weigh says what the map of heavy terms does of one.
	Weigh func(shard.Term) heavy.Weight
	// Terms returns the terms that the map lists, with their levels.
	Terms func() map[string]byte
	// Shown, if set, is told of each post that goes into an answer.
	Shown func(*posting.Record)
	// MayMissCrowd reports whether this peer would route by its own table to a term whose crowd it may not see.
	MayMissCrowd func(term shard.Term, seemedHot bool) bool
}

// Reader is safe for concurrent use.
type Reader struct {
	Config
	// Rumours are of the queries that have the largest crowds.
	Rumours hot.Rumours

	relayed  recall
	authors  *lru.Cache[posting.AuthorTag, posting.Key]
	followed *lru.Cache[ring.Position, rememberedRoutes]
	// written has when this peer last wrote for each author.
	written     *lru.Cache[posting.Key, time.Time]
	authorPages *lru.Cache[string, authorPage]
	unlisted    *lru.Cache[posting.Key, struct{}]
	// authorReads has a place for each author's shard that is being read as one of many.
	authorReads chan struct{}
	// seats has the tipper of each ticket that a live search has given a holder.
	seats sync.Map
	// streamPace is made when it is first needed, since the Client may come after New.
	streamPace func() *streamPace
	// newlyMet counts the keys that have become familiar since the oldest were last looked for.
	newlyMet   atomic.Int64
	forgetting atomic.Bool
	learning   atomic.Bool
	unnamed    nameQueue
	trends     trends
	prefetches prefetches

	ctx     context.Context
	workers async.Group
}

// New returns a reader.
func New(cfg Config) *Reader {
	r := &Reader{Config: cfg, authorReads: make(chan struct{}, authorsAtOnce)}
	r.authors, _ = lru.New[posting.AuthorTag, posting.Key](knownAuthors) // fails only for a size below 1
	r.followed, _ = lru.New[ring.Position, rememberedRoutes](followedKept)
	r.authorPages, _ = lru.New[string, authorPage](authorPagesKept)
	r.written, _ = lru.New[posting.Key, time.Time](authorPagesKept)
	r.unlisted, _ = lru.New[posting.Key, struct{}](maxUnlisted)
	r.relayed.served, _ = lru.New[hotQuery, servedBy](maxRecalled)
	r.relayed.holders, _ = lru.New[shard.Shard, heldBy](maxRecalled)
	r.streamPace = sync.OnceValue(func() *streamPace { return newStreamPace(r.Endpoint.Budget()) })
	r.trends.latest = make(chan survey, 1)
	r.trends.latest <- survey{}
	r.ctx = r.workers.Open()
	return r
}

// Close ends the live searches, and waits for the writes that searches began.
func (r *Reader) Close() { r.workers.Close() }

// Closed reports whether Close has been called.
func (r *Reader) Closed() bool { return r.ctx.Err() != nil }

// Find returns the newest version of one record in a term's shards, or nil. sure says that a quorum answered.
// On a slow link it takes longer than a search.
func (r *Reader) Find(ctx context.Context, home shard.Shard, id posting.ID) (found *posting.Record, sure bool) {
	return r.scanOfOne(home, id).findPatiently(ctx, id)
}

// FindToAdmit is Find for a replica that rules on an admission. It can be sure of a shard that is being restored.
func (r *Reader) FindToAdmit(ctx context.Context, home shard.Shard, id posting.ID) (found *posting.Record, sure bool) {
	s := r.scanOfOne(home, id)
	s.admitting = true
	return s.findPatiently(ctx, id)
}

func (s *scan) findPatiently(ctx context.Context, id posting.ID) (found *posting.Record, sure bool) {
	ctx, cancel := s.patiently(ctx, stride{})
	defer cancel()
	covered := s.run(ctx)
	return s.pool.version(id), covered.whole()
}

func (r *Reader) find(ctx context.Context, home shard.Shard, id posting.ID) (*posting.Record, coverage) {
	s := r.scanOfOne(home, id)
	covered := s.run(ctx)
	return s.pool.version(id), covered
}

func (r *Reader) scanOfOne(home shard.Shard, id posting.ID) *scan {
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	pool := r.newPool(home, everything, id, id)
	return &scan{Reader: r, home: home, pool: pool, want: 1, proofs: true, giveUp: r.stuckAt(time.Now())}
}

func limitOf(request api.Request) (int, error) {
	if request.Limit < 0 || request.Limit > api.MaxLimit {
		return 0, api.Errorf(api.ErrInvalid, "limit must be from 1 to %d", api.MaxLimit)
	}
	if request.Limit == 0 {
		return api.DefaultLimit, nil
	}
	return request.Limit, nil
}

// cursor is where a search goes on: at high, in the given one of the lists that it reads in turn.
type cursor struct {
	list uint8
	high posting.ID
}

const cursorVersion = 1

// encode ends the cursor with a checksum that ties it to its search.
func (c cursor) encode(filter shard.Filter) *string {
	raw := append([]byte{cursorVersion, c.list}, c.high[:]...)
	raw = binary.BigEndian.AppendUint32(raw, crc32.Update(crc32.ChecksumIEEE(raw), crc32.IEEETable, []byte(filter.Text)))
	encoded := base64.RawURLEncoding.EncodeToString(raw)
	return &encoded
}

func parseCursor(encoded string, filter shard.Filter) (cursor, error) {
	if encoded == "" {
		return cursor{high: shard.Top()}, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil && len(raw) == 2+len(posting.ID{})+crc32.Size {
		c := cursor{list: raw[1], high: posting.ID(raw[2:])}
		if c.list <= 1 && c.high.Compare(shard.Top()) <= 0 && *c.encode(filter) == encoded {
			return c, nil
		}
	}
	return cursor{}, api.Errorf(api.ErrInvalid, "the cursor is not the \"next\" of a page of this search")
}

// page cuts the results of a scan to a limit, and says where the search goes on, if it does.
// A scan that stopped early gives only what lies above its floor, so that no result comes twice.
// One that got nowhere gives whatever arrived.
func (p *pool) page(c coverage, limit int) (results []*posting.Record, next *posting.ID) {
	q := quest{low: p.low, high: p.high, want: limit}
	return findingOf(p, c, q).page(q)
}

func shardAnswer(term shard.Term, c coverage) api.ShardAnswer {
	answer := api.ShardAnswer{Term: term.Name, State: api.Missing, Responders: []string{}}
	if c.responded && !c.doubtful {
		answer.State = api.Responded
	}
	nameGap(&answer, c.gap)
	for _, id := range c.responders {
		answer.Responders = append(answer.Responders, id.String())
	}
	return answer
}

func skipped(term shard.Term) api.ShardAnswer {
	return api.ShardAnswer{Term: term.Name, State: api.Skipped, Responders: []string{}}
}

func millisecondsSince(start time.Time) float64 {
	return float64(time.Since(start).Microseconds()) / 1000
}

package search

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A peer that has seen a rename may never show the old name again, though the new name's shards may not have it yet.
// So it keeps in mind whose newest version it has seen elsewhere, and adds them to the lists that lack them.

// maxUnlisted is the number of such keys that a reader keeps in mind.
const maxUnlisted = 256

// noteRename takes two versions of a profile.
func (r *Reader) noteRename(older, newer *posting.Record) {
	if older.Username != newer.Username || older.DisplayName != newer.DisplayName {
		r.unlisted.Add(newer.Author, struct{}{})
	}
}

// addUnlisted adds those whom a scan down to floor should have brought, once their own shards bear the names out.
// It reports false if one of those could not say in time.
func (r *Reader) addUnlisted(ctx context.Context, p *pool, floor posting.ID) (sure bool) {
	var work sync.WaitGroup
	var unsure atomic.Bool
	for _, key := range r.unlisted.Keys() {
		seen := r.Seen(key)
		if seen == nil || !p.lacks(seen, floor) {
			continue
		}
		work.Go(func() {
			if current, sure := r.currentProfile(ctx, key); !sure {
				unsure.Store(true)
			} else if current != nil {
				if current.Supersedes(seen) && !p.matcher.Match(current) {
					r.unlisted.Remove(key)
				}
				p.mu.Lock()
				defer p.mu.Unlock()
				p.add(current)
			}
		})
	}
	work.Wait()
	return !unsure.Load()
}

// lacks reports whether a profile belongs among those from floor upwards, and the pool has no version as new.
func (p *pool) lacks(profile *posting.Record, floor posting.ID) bool {
	if profile.ID.Compare(floor) < 0 || profile.ID.Compare(p.high) > 0 || !p.matcher.Match(profile) {
		return false
	}
	rank, _ := p.matcher.Rank(profile)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest[profile.ID].Record == nil && nearer(p.horizon, rank) == rank
}

// currentProfile asks a key's own shard. It returns nil if that is not sure.
func (r *Reader) currentProfile(ctx context.Context, key posting.Key) (_ *posting.Record, sure bool) {
	found, covered := r.find(ctx, shard.Author(key, shard.People), posting.ID(key))
	if found == nil || !covered.whole() {
		return nil, covered.whole()
	}
	return r.newestSeen(found), true
}

package search

import (
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A chosen key can go ahead of its namesakes only if its name is known. That is fetched when the key is chosen,
// since a search for people has no time to ask about every chosen key.

// namePause comes before each fetch, so that a thousand new keys take little upload from searches.
const namePause = time.Second

// nameQueue holds the chosen keys whose profiles are to be fetched. The zero value is ready.
type nameQueue struct {
	mu      sync.Mutex
	waiting []posting.Key
	// taken are those that wait or have been answered for in this run, since many have no profile.
	taken map[posting.Key]bool
	busy  bool
}

// add reports whether a worker must be started.
func (q *nameQueue) add(key posting.Key) (start bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken[key] || len(q.waiting) == maxMet {
		return false
	}
	if q.taken == nil || len(q.taken) == maxMet {
		q.taken = map[posting.Key]bool{}
	}
	q.taken[key], q.waiting = true, append(q.waiting, key)
	start, q.busy = !q.busy, true
	return start
}

// next gives the worker the key that was chosen last, or ends it.
func (q *nameQueue) next() (key posting.Key, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.busy = len(q.waiting) > 0; q.busy {
		key, q.waiting = q.waiting[len(q.waiting)-1], q.waiting[:len(q.waiting)-1]
	}
	return key, q.busy
}

// failed lets the next search of a key's posts try again.
func (q *nameQueue) failed(key posting.Key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.taken, key)
}

// choose notes that the member has searched some keys' posts.
func (r *Reader) choose(keys []posting.Key) {
	_ = r.Store.View(func(tx store.Reader) error { // a failure costs only a place in a list
		for _, key := range keys {
			isNew := acquaintanceOf(key, tx.Get(store.Meta, familiarKey(key))).level < chosen
			if (isNew || tx.Get(store.Profiles, key[:]) == nil) && r.unnamed.add(key) {
				r.workers.TryGo(r.fetchNames)
			}
		}
		return nil
	})
	r.acquaint(chosen, keys...)
}

func (r *Reader) fetchNames() {
	for key, ok := r.unnamed.next(); ok; key, ok = r.unnamed.next() {
		if !async.Sleep(r.ctx, namePause) {
			return
		}
		found, sure := r.Find(r.ctx, shard.Author(key, shard.People), posting.ID(key))
		if found != nil && sure {
			_, err := r.See([]*posting.Record{found})
			sure = err == nil
		}
		if !sure {
			r.unnamed.failed(key)
		}
	}
}

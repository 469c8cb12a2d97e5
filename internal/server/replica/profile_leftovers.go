package replica

import (
	"bytes"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A rename leaves the whole new profile in the shards of the old names, and only the device that made it knows of these
// leftovers. So that a removal from any device erases them, their first replica looks up the present version now and then.
// It looks up every other profile under a name once a day: the author's shard may have lost that version, and then no
// rename learns of the name.
// So does the first replica of a child of an author's shard with the author's recalls, which lie elsewhere.

const (
	// Each step is followed by leftoverPause. It looks up one record at most, and reads up to leftoverStep entries.
	leftoverPause = 20 * time.Second
	leftoverStep  = 512
	namesEvery    = 24 * time.Hour
)

// leftoverPass is one walk through the store.
type leftoverPass struct {
	*Replica
	next shard.Key
	// The pass looks up the names whose time of day has come after since, and by until.
	since, until time.Time
	// present are the versions that it has looked up, or nil where it found none.
	present map[posting.Key]*posting.Record
}

func (r *Replica) refreshLeftovers() {
	pass := leftoverPass{until: r.Clock.Now()}
	for more := false; async.Sleep(r.ctx, leftoverPause); more = pass.step() {
		if !more {
			pass = leftoverPass{Replica: r, since: pass.until, until: r.Clock.Now()}
			pass.present = map[posting.Key]*posting.Record{}
		}
	}
}

// step reports whether the pass goes on.
func (p *leftoverPass) step() (more bool) {
	leftovers, more := p.read()
	var later []shard.Entry
	lookedUp := false
	for _, e := range leftovers {
		present, known := p.present[e.Record.Author]
		if (!known || isInAuthorsChild(&e)) && lookedUp {
			p.next, more = e.Key(), true
			break
		}
		if isInAuthorsChild(&e) {
			p.heedRecalls(e.Shard, e.Record.Author)
			lookedUp = true
			continue
		}
		if !known {
			present, _ = p.Find(p.ctx, shard.Author(e.Record.Author, shard.People), e.Record.ID) // any later version is better
			p.present[e.Record.Author], lookedUp = present, true
		}
		if present != nil && present.Kind == posting.Profile && present.Author == e.Record.Author &&
			posting.Merge(e.Record, present) != e.Record {
			later = append(later, shard.Entry{Shard: e.Shard, Record: present})
		}
	}
	_ = p.keep(later, false) // or else the next pass does; the other holders copy it
	return more
}

// read returns the next leftovers that are ours to see to. Of a shard with no profiles it reads one entry.
func (p *leftoverPass) read() (leftovers []shard.Entry, more bool) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store ends the pass
		for range leftoverStep {
			more = false
			from := p.next
			tx.Ascend(store.Postings, from[:], nil, func(key, value []byte) bool {
				at, id := shard.SplitKey(key)
				s, content := p.table.Load().at(at), shard.Value(value).Shard(at).Content()
				isOurs := id.Compare(shard.Top()) < 0 && s != nil && s.Named.Rank(p.self) == 0
				if e, err := shard.Decode(key, bytes.Clone(value)); isOurs && err == nil && p.isDue(&e) {
					leftovers = append(leftovers, e)
				}
				if !isOurs || content != shard.People {
					p.next, more = shard.KeyAt(at+1, posting.ID{}), at != math.MaxUint64
					return false
				}
				p.next, more = shard.KeyAt(at, id.Next()), true
				return false
			})
			if !more {
				break
			}
		}
		return nil
	})
	return leftovers, more
}

func (p *leftoverPass) isDue(e *shard.Entry) bool {
	if e.Record == nil || e.Shard.Content() != shard.People || e.Record.IsRemoval() {
		return isInAuthorsChild(e)
	}
	offset := time.Duration(e.Record.ID.Order() % uint64(namesEvery)) // by the key, which spreads the lookups
	isItsTime := p.until.Add(offset).Truncate(namesEvery).After(p.since.Add(offset))
	return !e.IsAtOwnTerm() || isItsTime && !e.IsAtAuthor()
}

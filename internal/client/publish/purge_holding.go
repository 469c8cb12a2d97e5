package publish

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// holding is what this store has of one record, in all its versions.
type holding struct {
	// key is that of an entry with the newest version.
	key shard.Key
	// homes are those of the entries. A tombstone or a rename does not name the terms that it clears.
	homes []shard.Shard
	// written is the order of the time from which a post counts against purges, if its date will not do.
	written uint64
}

// holdings returns those of the wanted entries, in the order of their IDs.
func (p *Publisher) holdings(wanted func(*shard.Entry) bool) (all []holding, err error) {
	found := map[posting.ID]holding{}
	err = p.Store.View(func(tx store.Reader) error {
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if e, err := shard.Decode(key, value); err == nil && e.Record != nil && wanted(&e) {
				found[e.Record.ID] = found[e.Record.ID].with(tx, &e)
			}
			return true
		})
		return nil
	})
	for _, id := range slices.SortedFunc(maps.Keys(found), posting.ID.Compare) {
		all = append(all, found[id])
	}
	return all, err
}

func (h holding) with(tx store.Reader, e *shard.Entry) holding {
	if newest := h.recordIn(tx); newest == nil || e.Record.Supersedes(newest) {
		h.key = e.Key()
	}
	if home := (shard.Shard{Home: e.Shard.Home}); !slices.Contains(h.homes, home) {
		h.homes = append(h.homes, home)
	}
	if order := tx.Get(store.Meta, metakey.Backdated(e.Key())); len(order) == 8 {
		h.written = max(h.written, binary.BigEndian.Uint64(order))
	}
	if e.IsAtAuthor() && e.Shard.IsHome() && e.Record.Kind == posting.Post {
		h.written = max(h.written, afterCutoffsBeside(tx, e.Record))
	}
	return h
}

// afterCutoffsBeside returns the order of a time from which a post passes the cutoffs that were written beside it on
// its side, or 0. Their purges have listed it, and have left it. One that was copied may be the other side's.
func afterCutoffsBeside(tx store.Reader, post *posting.Record) (order uint64) {
	recalls := shard.Author(post.Author, shard.Recalls).Home
	first, last := shard.KeyAt(recalls, posting.ID{}), shard.KeyAt(recalls, shard.Top())
	tx.Ascend(store.Postings, first[:], last[:], func(key, _ []byte) bool {
		_, id := shard.SplitKey(key)
		if id.CutsOff(post.ID, 1) && tx.Get(store.Meta, metakey.Backdated(shard.Key(key))) != nil {
			order = max(order, id.Number()+uint64(posting.ClockSlack.Microseconds()))
		}
		return true
	})
	return order
}

// recordIn returns nil if the entry has gone.
func (h holding) recordIn(tx store.Reader) *posting.Record { return h.entryIn(tx).Record }

func (h holding) entryIn(tx store.Reader) shard.Entry {
	e, _ := shard.Decode(h.key[:], slices.Clone(tx.Get(store.Postings, h.key[:])))
	return e
}

// after returns some terms, and then the homes that are not among them.
func (h holding) after(terms []shard.Term) []shard.Term {
	for _, home := range h.homes {
		if !slices.ContainsFunc(terms, func(t shard.Term) bool { return t.Shard == home }) {
			terms = append(terms, shard.Term{Shard: home})
		}
	}
	return terms
}

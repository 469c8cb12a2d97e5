package publish

import (
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// holding is what this store has of one record, in all its versions.
type holding struct {
	// key is that of an entry with the newest version.
	key shard.Key
	// homes are those of the entries. A tombstone or a rename does not name the terms that it clears.
	homes []shard.Shard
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
	return h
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

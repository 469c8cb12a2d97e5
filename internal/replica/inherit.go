package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// A tombstone or profile in its author's shard, with no duty beside it, tells any device that it has reached the shards of
// what it displaces. So a duty goes with every copy of its record.

// uncleared returns the versions that an entry of an author's shard has yet to displace elsewhere.
func (r *Replica) uncleared(e *shard.Entry) [][]byte {
	if !e.IsAtAuthor() || e.Record.Kind != posting.Tombstone && e.Record.Kind != posting.Profile {
		return nil
	}
	return r.Courier.Uncleared(e.Record.ID)
}

// addDuties adds to a reply what its entries have yet to displace. It returns how many of them fit, which is at least one.
func (r *Replica) addDuties(fetched *wire.Fetched) (fit int) {
	size := 0
	for i, stocked := range fetched.Entries {
		if raw := stocked.Value.Record(); len(raw) == 0 || posting.KindOf(raw) == posting.Post {
			continue
		}
		e, err := stocked.Entry()
		if err != nil {
			continue
		}
		losers := r.uncleared(&e)
		for _, loser := range losers {
			size += len(loser)
		}
		if size > wire.MaxFetchBytes && len(fetched.Displaced) > 0 {
			return i
		}
		fetched.Displaced = append(fetched.Displaced, losers...)
	}
	return len(fetched.Entries)
}

// inherit takes on the duties that come with a neighbour's entries, before any of those is kept.
func (r *Replica) inherit(fetched *wire.Fetched) error {
	if len(fetched.Displaced) == 0 {
		return nil
	}
	winners := r.authorsEntries(fetched.Entries)
	var owed []*duty
	var losers []*posting.Record
	for _, raw := range fetched.Displaced[:min(len(fetched.Displaced), len(winners)*wire.MaxOthers)] {
		if loser, err := r.Verifier.Open(raw); err == nil && winners[loser.ID] != nil &&
			!r.displaced.owed.Contains(loser.Sum) {
			losers = append(losers, loser)
		}
	}
	losers = slices.DeleteFunc(losers, func(loser *posting.Record) bool {
		winner := winners[loser.ID].Record
		return winner.Author != loser.Author || !winner.Supersedes(loser) || r.Verifier.Verify(winner) != nil
	})
	if len(losers) == 0 {
		return nil
	}
	err := r.Store.Update(func(w store.Writer) error {
		for _, loser := range losers {
			d, err := r.noteDisplaced(w, winners[loser.ID], loser, true)
			if err != nil {
				return err
			}
			if d != nil {
				owed = append(owed, d)
			}
		}
		return nil
	})
	if err == nil {
		r.beginDuties(owed)
	}
	return err
}

// authorsEntries returns, by ID, the entries that are in their authors' shards and in our window.
func (r *Replica) authorsEntries(stock wire.Stock) map[posting.ID]*shard.Entry {
	entries := map[posting.ID]*shard.Entry{}
	for _, stocked := range stock {
		e, err := stocked.Entry()
		if err == nil && e.IsAtAuthor() && checkPlacement(e) == nil && r.table.Load().at(e.Shard.Position()) != nil {
			entries[e.Record.ID] = &e
		}
	}
	return entries
}

package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A tombstone or profile in its author's shard, with no duty beside it, tells any device that it has reached the shards of
// what it displaces. So a duty goes with every copy of its record.

// uncleared returns the versions that an entry of an author's shard has yet to displace elsewhere.
func (r *Replica) uncleared(e *shard.Entry) [][]byte {
	if !e.IsAtAuthor() || e.Record.Kind != posting.Tombstone && e.Record.Kind != posting.Profile && !e.Record.IsEdit() {
		return nil
	}
	return r.Courier.Uncleared(e.Record.ID)
}

// addDuties adds to a reply what its entries have yet to displace. It returns how many of them fit, which is at least one.
func (r *Replica) addDuties(fetched *wire.Fetched) (fit int) {
	size := 0
	for i, stocked := range fetched.Entries {
		if raw := stocked.Value.Record(); len(raw) == 0 || posting.KindOf(raw) == posting.Post && !posting.IsEdit(raw) {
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
	return r.inheritFor(r.authorsEntries(fetched.Entries), fetched.Displaced)
}

func (r *Replica) inheritFor(winners map[posting.ID]*shard.Entry, displaced [][]byte) error {
	var owed []*duty
	var losers []*posting.Record
	for _, raw := range displaced[:min(len(displaced), len(winners)*wire.MaxOthers)] {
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

// lacksPostOf reports whether an entry of an author's shard is a tombstone that would meet nothing there.
func (r *Replica) lacksPostOf(e *shard.Entry) bool {
	return e.Record.Kind == posting.Tombstone && e.Shard.Content() == shard.Posts && !r.holds(e.Key())
}

// inheritWithWrite comes before a writer's tombstone is kept without its post. Nothing would copy the duty later.
func (r *Replica) inheritWithWrite(ctx context.Context, e *shard.Entry, post []byte) {
	_ = r.inheritFor(map[posting.ID]*shard.Entry{e.Record.ID: e}, [][]byte{post}) // a full disk stops no delete
	if !r.knowsTermsOf(e) {
		r.inheritFromFellows(ctx, e)
	}
}

func (r *Replica) inheritFromFellows(ctx context.Context, e *shard.Entry) {
	ctx, cancel := context.WithTimeout(ctx, r.fellowPatience())
	defer cancel()
	method, fetch := wire.FetchMethod, wire.Fetch{Keys: []shard.Key{e.Key()}, Urgency: wire.Vital}
	method.Class, method.Checks = transport.Publish, true
	var asking sync.WaitGroup
	for _, fellow := range r.RoleAt(e.Shard.Position()).Set {
		if fellow.ID == r.self {
			continue
		}
		asking.Go(func() {
			fetched, err := method.Call(ctx, r.Endpoint, fellow, fetch)
			if err != nil {
				return
			}
			if _, _, err := r.take(fellow, &fetched, nil, false); err == nil && r.knowsTermsOf(e) {
				cancel()
			}
		})
	}
	asking.Wait()
}

// knowsTermsOf reports whether this peer has a tombstone's post, in the shard or in a duty.
func (r *Replica) knowsTermsOf(tombstone *shard.Entry) bool {
	hasPost := func(tx store.Reader) bool {
		return deletes(tombstone.Record, recordIn(tx, tombstone.Shard, tombstone.Record.ID))
	}
	return store.Peek(r.Store, hasPost) || len(r.uncleared(tombstone)) > 0
}

// withLosers puts before an entry's record the versions that it has yet to displace.
// A child that is sent them all takes on the duty.
func (r *Replica) withLosers(e *shard.Entry) (versions []*posting.Record) {
	for _, raw := range r.uncleared(e) {
		if loser, err := posting.Parse(raw); err == nil && (&shard.Entry{Shard: e.Shard, Record: loser}).Check() == nil {
			versions = append(versions, loser)
		}
	}
	return append(versions, e.Record)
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

package replica

import (
	"encoding/binary"
	"math"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// An author's replicas publish the author's card when the first post arrives, so a post costs no more for it.

// cardsKey marks a store that owes no cards for posts that the first release left in it.
const cardsKey = "cards"

// MarkCardsDone is part of the update that makes a new peer.
func MarkCardsDone(w store.Writer) error { return w.Put(store.Meta, []byte(cardsKey), []byte{}) }

// oweCard takes on that duty if e, which is about to be stored, is the first entry of its author's shard.
func (r *Replica) oweCard(w store.Writer, e *shard.Entry) (owed bool, err error) {
	if e.Record == nil || e.Shard != shard.Author(e.Record.Author, shard.Posts) {
		return false, nil
	}
	first := true
	ascend(w, e.Shard.Home, posting.ID{}, posting.LastAt(math.MaxUint64), func(posting.ID, shard.Value) bool {
		first = false
		return false
	})
	s := r.table.Load().at(e.Shard.Home)
	if !first || s == nil || s.Named.Rank(r.self) < 0 {
		return false, nil
	}
	return true, r.Courier.OweCard(w, e.Record.Card(), s.Named.Rank(r.self))
}

// oweOldCards publishes, once, the cards of the authors whose shards the first release stored here.
func (r *Replica) oweOldCards() {
	var cards []*posting.Record
	done := false
	err := r.Store.View(func(tx store.Reader) error {
		if done = tx.Get(store.Meta, []byte(cardsKey)) != nil; !done {
			cards = cardsOfAuthorsIn(tx)
		}
		return nil
	})
	if err != nil || done {
		return
	}
	err = r.Store.Update(func(w store.Writer) error {
		for _, card := range cards {
			if err := r.Courier.OweCard(w, card, r.Rand.IntN(ring.Replicas)); err != nil {
				return err
			}
		}
		return MarkCardsDone(w)
	})
	if err != nil {
		r.Log.Warn("older posts cannot be fetched by their ids until this peer starts with room on its disk", "error", err)
	}
	r.Courier.Wake()
}

// cardsOfAuthorsIn looks at the first entry of each shard.
func cardsOfAuthorsIn(tx store.Reader) (cards []*posting.Record) {
	for next, more := ring.Position(0), true; more; {
		more = false
		tx.Ascend(store.Postings, binary.BigEndian.AppendUint64(nil, uint64(next)), nil, func(key, value []byte) bool {
			if e, err := shard.Decode(key, value); err == nil && e.Record != nil && e.Shard.Home == shard.Author(e.Record.Author, shard.Posts).Home {
				cards = append(cards, e.Record.Card())
			}
			at, _ := shard.SplitKey(key)
			next, more = at+1, at != math.MaxUint64
			return false
		})
	}
	return cards
}

package replica

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// An author's replicas publish the author's card when the first post arrives, so a post costs no more for it.

const (
	// cardsOwed stands under metakey.Cards while the cards are in the outbox. Then the value is empty.
	cardsOwed         = "owed"
	cardsCheckedEvery = 5 * time.Second
)

// MarkCardsDone is part of the update that makes a new peer.
func MarkCardsDone(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Cards), []byte{}) }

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
	if !first || s == nil || !s.Named.Replicas().Has(r.self) {
		return false, nil
	}
	return true, r.Courier.OweCard(w, e.Record.Card(), s.Named.Rank(r.self))
}

// mayAwaitCard reports whether a read is for a card that may yet be on its way.
func (r *Replica) mayAwaitCard(read *wire.Read) bool {
	return read.Shard == shard.CardOf(read.High.Author()).Shard && r.awaitsOldCards()
}

func (r *Replica) awaitsOldCards() bool {
	may, err := store.Read(r.Store, func(tx store.Reader) bool { return !areCardsDone(tx) || awaitsOthersCards(tx) })
	return may || err != nil
}

func areCardsDone(tx store.Reader) bool {
	state := tx.Get(store.Meta, []byte(metakey.Cards))
	return state != nil && len(state) == 0
}

// oweOldCards publishes, once, the cards of the authors whose shards the first release stored here. It then waits for the others'.
func (r *Replica) oweOldCards() {
	wire.CardsMethod.Handle(r.Endpoint, r.serveCards)
	for warned := false; ; {
		done, err := r.advanceOldCards()
		if err != nil && !warned {
			warned = true
			r.Log.Warn("older posts cannot be fetched by their ids until this peer has room on its disk", "error", err)
		}
		if done {
			r.watchCards()
			return
		}
		if !async.Sleep(r.ctx, cardsCheckedEvery) {
			return
		}
	}
}

// advanceOldCards takes those duties on, or notes that they have been done.
func (r *Replica) advanceOldCards() (done bool, err error) {
	var cards []*posting.Record
	var taken, owes bool
	err = r.Store.View(func(tx store.Reader) error {
		done, owes = areCardsDone(tx), r.Courier.OwesCards(tx)
		if taken = tx.Get(store.Meta, []byte(metakey.Cards)) != nil; !taken {
			cards = cardsOfAuthorsIn(tx)
		}
		return nil
	})
	if err != nil || done || taken && owes {
		return done, err
	}
	if taken {
		err = r.Store.Update(MarkCardsDone)
		return err == nil, err
	}
	defer r.Courier.Wake()
	return false, r.Store.Update(func(w store.Writer) error {
		for _, card := range cards {
			if err := r.Courier.OweCard(w, card, r.Rand.IntN(ring.Replicas)); err != nil {
				return err
			}
		}
		return cmp.Or(w.Put(store.Meta, []byte(metakey.Cards), []byte(cardsOwed)), w.Put(store.Meta, []byte(metakey.OthersCards), []byte(cardsOwed)))
	})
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

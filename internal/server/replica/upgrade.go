package replica

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// This file brings what earlier releases have stored up to date.

// upgrade reads a stretch from when a set was its five replicas. A longer list was a pool, and a doubt a re-forming.
func (s *savedStretch) upgrade() (votes savedVotes) {
	for _, list := range [][]lease.Set{s.History.Open, s.History.Owed} {
		if len(list) == 1 && len(list[0]) > ring.Replicas {
			list[0] = list[0].AsPool()
		}
	}
	if votes.Forced = s.History.Owed; s.History.DoubtUntil != 0 && len(votes.Forced) == 0 {
		votes.Forced = []lease.Set{s.Named}
	}
	return votes
}

const (
	// cardsOwed stands under metakey.Cards while the cards are in the outbox. Then the value is empty.
	cardsOwed         = "owed"
	cardsCheckedEvery = 5 * time.Second
)

// MarkCardsDone is part of the update that makes a new peer.
func MarkCardsDone(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Cards), []byte{}) }

func areCardsDone(tx store.Reader) bool {
	state := tx.Get(store.Meta, []byte(metakey.Cards))
	return state != nil && len(state) == 0
}

// oweOldCards publishes, once, the cards of the authors whose shards the first release stored here.
func (r *Replica) oweOldCards() {
	for warned := false; ; {
		done, err := r.advanceOldCards()
		if err != nil && !warned {
			warned = true
			r.Log.Warn("older posts cannot be fetched by their ids until this peer has room on its disk", "error", err)
		}
		if done || !async.Sleep(r.ctx, cardsCheckedEvery) {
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
		return w.Put(store.Meta, []byte(metakey.Cards), []byte(cardsOwed))
	})
}

// cardsOfAuthorsIn looks at the first entry of each shard.
func cardsOfAuthorsIn(tx store.Reader) (cards []*posting.Record) {
	for next, more := ring.Position(0), true; more; {
		more = false
		tx.Ascend(store.Postings, binary.BigEndian.AppendUint64(nil, uint64(next)), nil, func(key, value []byte) bool {
			e, err := shard.Decode(key, value)
			if err == nil && e.Record != nil && e.Shard.Home == shard.Author(e.Record.Author, shard.Posts).Home {
				cards = append(cards, e.Record.Card())
			}
			at, _ := shard.SplitKey(key)
			next, more = at+1, at != math.MaxUint64
			return false
		})
	}
	return cards
}

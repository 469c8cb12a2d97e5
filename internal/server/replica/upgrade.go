package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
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

// oweOldCards publishes, once, the cards of the authors whose shards the first release stored here.
// It then waits for the others'.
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
		return cmp.Or(w.Put(store.Meta, []byte(metakey.Cards), []byte(cardsOwed)),
			w.Put(store.Meta, []byte(metakey.OthersCards), []byte(cardsOwed)))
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

// Any member may owe any card. So a peer from the first release goes round the ring until it has heard that none does.
// Each member that it asks tells how far it has come itself, so the distance doubles with each question.

const allTheWay = ring.Position(math.MaxUint64)

func awaitsOthersCards(tx store.Reader) bool {
	return len(tx.Get(store.Meta, []byte(metakey.OthersCards))) > 0
}

// learnOfOldCards makes a peer that has joined since the upgrade wait too.
// It hears this from the fellows whose ranges it takes on, before it serves those.
func (r *Replica) learnOfOldCards() error {
	isNews := func(tx store.Reader) bool {
		return areCardsDone(tx) && tx.Get(store.Meta, []byte(metakey.OthersCards)) == nil
	}
	news, err := store.Read(r.Store, isNews)
	if err != nil || !news {
		return err
	}
	err = store.UpdateFromReserve(r.Store, func(w store.Writer) error {
		if news = isNews(w); !news {
			return nil
		}
		return w.Put(store.Meta, []byte(metakey.OthersCards), []byte(cardsOwed))
	})
	if err == nil && news {
		r.workers.Go(r.watchCards)
	}
	return err
}

func (r *Replica) serveCards(context.Context, peerid.Peer, struct{}) (saved wire.CardsSaved, err error) {
	err = r.Store.View(func(tx store.Reader) error {
		saved = wire.CardsSaved{Own: areCardsDone(tx), Ahead: ring.Position(r.cardsAhead.Load())}
		if tx.Get(store.Meta, []byte(metakey.OthersCards)) != nil && !awaitsOthersCards(tx) {
			saved.Ahead = allTheWay
		}
		return nil
	})
	return saved, err
}

func (r *Replica) watchCards() {
	if !store.Peek(r.Store, awaitsOthersCards) {
		return
	}
	for ring.Position(r.cardsAhead.Load()) != allTheWay {
		if !r.advanceWatch() && !async.Sleep(r.ctx, cardsCheckedEvery) {
			return
		}
	}
	noteDone := func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.OthersCards), []byte{}) }
	for r.Store.Update(noteDone) != nil {
		if !async.Sleep(r.ctx, cardsCheckedEvery) {
			return
		}
	}
}

// advanceWatch asks the first member that has not been heard of, and reports whether that has brought it further.
func (r *Replica) advanceWatch() bool {
	self, _ := r.Overlay.Self()
	if !r.Overlay.IsMember() || r.Overlay.Standing().Level != standing.Whole {
		return false // its table may lack many that owe cards
	}
	ahead := ring.Position(r.cardsAhead.Load())
	edge := self.Pos + ahead + 1
	members := r.membersAround(r.ctx, edge)
	if len(members) == 0 {
		return false
	}
	next := slices.MinFunc(members, func(a, b peerid.Peer) int {
		return cmp.Compare(r.Rules.Position(a)-edge, r.Rules.Position(b)-edge)
	})
	distance := r.Rules.Position(next) - self.Pos
	if distance <= ahead {
		r.cardsAhead.Store(uint64(allTheWay))
		return true
	}
	saved, _ := callWithin(r.ctx, r.Endpoint, wire.CardsMethod, next, struct{}{}) // a failure says nothing
	if !saved.Own {
		return false
	}
	r.cardsAhead.Store(uint64(distance + min(saved.Ahead, allTheWay-distance)))
	return true
}

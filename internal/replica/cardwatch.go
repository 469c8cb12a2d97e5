package replica

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// Any member may owe any card. So a peer from the first release goes round the ring until it has heard that none does.
// Each member that it asks tells how far it has come itself, so the distance doubles with each question.

const allTheWay = ring.Position(math.MaxUint64)

func awaitsOthersCards(tx store.Reader) bool {
	return len(tx.Get(store.Meta, []byte(metakey.OthersCards))) > 0
}

// learnOfOldCards makes a peer that has joined since the upgrade wait too. It hears this from the fellows whose ranges it
// takes on, before it serves those.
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
	for r.Store.Update(func(tx store.Writer) error { return tx.Put(store.Meta, []byte(metakey.OthersCards), []byte{}) }) != nil {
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
	next := slices.MinFunc(members, func(a, b peerid.Peer) int { return cmp.Compare(r.Rules.Position(a)-edge, r.Rules.Position(b)-edge) })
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

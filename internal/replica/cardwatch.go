package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Any member may owe any card. So a peer from the first release goes round the ring until it has heard that none does.
// Each member that it asks tells how far it has come itself, so the distance doubles with each question.

const (
	// othersCardsKey is cardsOwed from the upgrade until then, and empty afterwards. Later peers have none.
	othersCardsKey = "cards/others"
	allTheWay      = ring.Position(math.MaxUint64)
)

func awaitsOthersCards(tx store.Reader) bool {
	return len(tx.Get(store.Meta, []byte(othersCardsKey))) > 0
}

type cardWatch struct {
	*Replica
	// ahead is this peer's CardsSaved.Ahead.
	ahead atomic.Uint64
}

func (w *cardWatch) serve(context.Context, transport.Peer, struct{}) (saved wire.CardsSaved, err error) {
	err = w.Store.View(func(tx store.Reader) error {
		saved = wire.CardsSaved{Own: areCardsDone(tx), Ahead: ring.Position(w.ahead.Load())}
		if tx.Get(store.Meta, []byte(othersCardsKey)) != nil && !awaitsOthersCards(tx) {
			saved.Ahead = allTheWay
		}
		return nil
	})
	return saved, err
}

func (w *cardWatch) run() {
	var awaits bool
	_ = w.Store.View(func(tx store.Reader) error { // a store that has failed answers no reads
		awaits = awaitsOthersCards(tx)
		return nil
	})
	if !awaits {
		return
	}
	for ring.Position(w.ahead.Load()) != allTheWay {
		if !w.advance() && !quorum.Sleep(w.ctx, cardsCheckedEvery) {
			return
		}
	}
	for w.Store.Update(func(tx store.Writer) error { return tx.Put(store.Meta, []byte(othersCardsKey), []byte{}) }) != nil {
		if !quorum.Sleep(w.ctx, cardsCheckedEvery) {
			return
		}
	}
}

// advance asks the first member that has not been heard of, and reports whether that has brought it further.
func (w *cardWatch) advance() bool {
	self, _ := w.Overlay.Self()
	if !w.Overlay.IsMember() || w.Overlay.Standing().Level != standing.Whole {
		return false // its table may lack many that owe cards
	}
	ahead := ring.Position(w.ahead.Load())
	edge := self.Pos + ahead + 1
	members := w.membersAround(w.ctx, edge)
	if len(members) == 0 {
		return false
	}
	next := slices.MinFunc(members, func(a, b transport.Peer) int { return cmp.Compare(w.Rules.Position(a)-edge, w.Rules.Position(b)-edge) })
	distance := w.Rules.Position(next) - self.Pos
	if distance <= ahead {
		w.ahead.Store(uint64(allTheWay))
		return true
	}
	saved, err := callWithin(w.ctx, w.Endpoint, wire.CardsMethod, next, struct{}{})
	if !saved.Own && !errors.Is(err, transport.ErrRefused) { // an earlier version cannot say, and its neighbours owe the same cards
		return false
	}
	w.ahead.Store(uint64(distance + min(saved.Ahead, allTheWay-distance)))
	return true
}

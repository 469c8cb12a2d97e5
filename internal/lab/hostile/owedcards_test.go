package hostile

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// fetchWhileCardIsOwed asks for a post as the first release left it, with no card. Its author's replicas have
// yet to get that through to the card's replicas, which owe none themselves. The peers in upgraded are of that release.
func (w *world) fetchWhileCardIsOwed(upgraded func(author posting.Key) []*device) error {
	post := w.plantPast(1, func(int) string { return word })[0]
	var takesCards atomic.Bool
	holders := w.from(shard.CardOf(post.ID.Author()).Shard.Position())[:7]
	for _, d := range holders {
		d.rash = true // the card is owed from the start
	}
	w.corrupt(holders, shun(transport.ErrBusy, func(c anyCall) bool {
		return posting.KindOf(c.request.(wire.Request[wire.Write]).Body.Record) == posting.Card && !takesCards.Load()
	}, wire.WriteMethod.Code), shun(transport.ErrBusy, func(anyCall) bool { return !takesCards.Load() }, wire.SummonMethod.Code))
	for _, d := range upgraded(post.Author) {
		d.upgraded = true
	}
	w.start()
	var denied error
	for range 20 {
		if answer := must(w.reader.Post(w.ctx, post.ID.String())); !answer.Partial && len(answer.Results) == 0 {
			denied = errors.New("a whole answer says that a saved post does not exist")
		}
		time.Sleep(time.Second / 2)
	}
	takesCards.Store(true)
	time.Sleep(time.Minute)
	if later := must(w.reader.Post(w.ctx, post.ID.String())); len(later.Results) != 1 {
		w.Fatal("the card never came")
	}
	return denied
}

func TestALargeUpgradedNetworkDeniesNoPostWhoseCardIsOwed(t *testing.T) {
	for _, members := range []int{24, 136} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, members, func(w *world) {
				w.rules.Sparse = true
				w.check(w.fetchWhileCardIsOwed(func(posting.Key) []*device { return w.members }))
				if must(w.reader.Post(w.ctx, posting.FirstAt(1).String())).Partial {
					w.Error("an unknown id is still flagged a minute after the last card")
				}
			})
		})
	}
}

// The card's replicas were never of the first release, as if they had joined since the upgrade.
func TestNewcomersToAnUpgradedNetworkDenyNoPostWhoseCardIsOwed(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.check(w.fetchWhileCardIsOwed(func(posting.Key) []*device { return honestOf(w.members) }))
		if must(w.reader.Post(w.ctx, posting.FirstAt(1).String())).Partial {
			w.Error("an unknown id is still flagged a minute after the last card")
		}
	})
}

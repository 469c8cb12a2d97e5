package hostile

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// The post is as the first release left it, with no card. Its author's replicas, just upgraded, have yet to get that
// through to the card's replicas, which owe none themselves.
func TestKnownBugALargeUpgradedNetworkDeniesAPostWhoseCardIsOwed(t *testing.T) {
	simulate(t, 24, func(w *world) {
		post := w.plantPast(1, func(int) string { return word })[0]
		var takesCards atomic.Bool
		w.corrupt(w.from(shard.CardOf(post.ID.Author()).Shard.Position())[:7], shun(transport.ErrBusy, func(c anyCall) bool {
			return posting.KindOf(c.request.(wire.Request[wire.Write]).Body.Record) == posting.Card && !takesCards.Load()
		}, wire.WriteMethod.Code))
		w.start()
		for _, d := range honestOf(w.replicas(shard.Author(post.Author, shard.Posts))) {
			w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte("cards")) }))
			w.restart(d)
		}
		time.Sleep(due)
		answer := must(w.reader.Post(w.ctx, post.ID.String()))
		takesCards.Store(true)
		time.Sleep(time.Minute)
		if later := must(w.reader.Post(w.ctx, post.ID.String())); len(later.Results) != 1 {
			w.Fatal("the card never came")
		}
		knownbug.Sometimes(w.T, func() error {
			if !answer.Partial && len(answer.Results) == 0 {
				return errors.New("a whole answer says that a saved post does not exist")
			}
			return nil
		})
	})
}

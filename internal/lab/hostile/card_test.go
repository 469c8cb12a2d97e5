package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestASavedPostIsNeverSaidNotToExist(t *testing.T) {
	simulate(t, 20, func(w *world) {
		var takesCards atomic.Bool
		slowWithCards := on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if posting.KindOf(c.request.Body.Record) == posting.Card && !takesCards.Load() {
				return wire.Reply[wire.Written]{}, transport.ErrBusy
			}
			return c.honest()
		})
		w.corrupt(w.replicas(shard.CardOf(w.writer.author().Tag()).Shard), []trick{slowWithCards})
		w.start()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		for second := range 60 {
			takesCards.Store(second >= 12)
			receipt, err = w.writer.Receipt(w.ctx, receipt.ID)
			w.check(err)
			answer, err := w.reader.Post(w.ctx, receipt.ID)
			w.check(err)
			if receipt.State == api.Saved && !answer.Partial && len(answer.Results) == 0 {
				w.Fatalf("after %d s the post is saved, and a whole answer lacks it", second)
			}
			time.Sleep(time.Second)
		}
		if receipt.State != api.Saved {
			w.Errorf("the post is %q", receipt.State)
		}
	})
}

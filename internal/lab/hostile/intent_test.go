package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// loseWriterHalfway has a post's writes to its author's shard lost, and then its device. It returns another of hers.
func (w *world) loseWriterHalfway(tricks ...trick) (laptop *device) {
	var lost atomic.Bool
	ignoreWriter := on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
		if c.request.Body.Shard == w.writersShard() && !lost.Load() {
			return wire.Reply[wire.Written]{}, transport.ErrSilent
		}
		return c.honest()
	})
	w.corrupt(w.holdersOf(w.writersShard()), append(tricks, ignoreWriter))
	w.startWithoutAppeals()
	laptop = w.reader
	must(laptop.CreateIdentity(w.ctx, "hers", must(w.writer.Secret(w.ctx, ""))))
	if receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word})); receipt.State != api.Pending {
		w.Fatalf("the post is %s without its author's shard", receipt.State)
	}
	w.check(w.writer.Close())
	lost.Store(true)
	return laptop
}

func TestAPurgeReachesAPostThatOnlyItsTermsHave(t *testing.T) {
	simulate(t, 20, func(w *world) {
		laptop := w.loseWriterHalfway()
		if found, _ := w.search(laptop, word); len(found) != 1 {
			w.Fatal("the post has waited for its author's shard")
		}
		for _, d := range w.replicas(w.writersShard())[:4] {
			w.restart(d)
		}
		purge := api.Purge{All: true, As: "hers"}
		for receipt := (api.PurgeReceipt{}); receipt.State != api.Saved; purge.Until = receipt.Until {
			receipt = must(laptop.DeletePosts(w.ctx, purge))
		}
		w.expectNoPostOfTheWriter()
	})
}

func TestAPostWhoseIntentIsDeclinedWaitsForItsAuthorsShard(t *testing.T) {
	simulate(t, 20, func(w *world) {
		type intendCall = call[wire.Request[wire.Intent], wire.Reply[bool]]
		w.loseWriterHalfway(on(wire.IntendMethod, func(intendCall) (wire.Reply[bool], error) {
			return wire.Reply[bool]{Serving: true}, nil
		}))
		time.Sleep(due)
		if n := len(w.entries(w.replicas(wordShard())[0], shard.Word(word).Shard)); n > 0 {
			w.Error("the word has a post that no purge could find")
		}
	})
}

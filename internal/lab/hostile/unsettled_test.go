package hostile

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stallDuties has the author's replicas admit nothing but the writer's own writes.
func (w *world) stallDuties() {
	stall := on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
		reply, err := c.honest()
		if c.from.ID != w.writer.peer().ID {
			reply.Body = wire.Ruling{Verdict: wire.Doubtful}
		}
		return reply, err
	})
	w.corrupt(w.holdersOf(w.writersShard()), []trick{stall})
	for _, d := range w.members {
		d.rash = true
	}
}

// The child has deleted the post, and cannot yet clear its word.
func TestAPurgeFinishesTheDeletesThatAChildHasBegun(t *testing.T) {
	simulate(t, 20, func(w *world) {
		child, date := w.splitWritersShard()
		post := must(w.writersKey().Post(date, word))
		w.stallDuties()
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, shard.Entry{Shard: child, Record: post})
		w.plantOnHolders(w.purgeOf(post))
		w.startWithoutAppeals()
		time.Sleep(time.Minute)
		w.expect([]string{post.ID.String()})
		purge := api.Purge{All: true}
		for receipt := (api.PurgeReceipt{}); receipt.State != api.Saved; purge.Until = receipt.Until {
			receipt = must(w.writer.DeletePosts(w.ctx, purge))
		}
		time.Sleep(due)
		w.expectNoPostOfTheWriter()
	})
}

// The app signs nothing but its cutoff, and its peer restarts meanwhile.
func TestAnAppsPurgeIsSavedOnlyOnceItsPostsAreGone(t *testing.T) {
	simulate(t, 20, func(w *world) {
		post := must(w.writersKey().Post(time.Now().Add(-time.Minute), word))
		w.stallDuties()
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post}, shard.Entry{Shard: w.writersShard(), Record: post})
		w.startWithoutAppeals()
		w.check(w.writer.RemoveIdentity(w.ctx, api.DefaultIdentity))
		signed := must(w.writer.Prepare(w.ctx, api.Write{Key: post.Author.String(), Purge: &api.Purge{All: true}}))
		for _, message := range signed.Messages {
			signed.Signatures = append(signed.Signatures, ed25519.Sign(w.writer.Key, message))
		}
		if must(w.writer.Submit(w.ctx, signed)).State == api.Pending {
			w.restart(w.writer)
			time.Sleep(3 * due)
		}
		if state := must(w.writer.Submit(w.ctx, signed)).State; state != api.Saved {
			w.Errorf("the purge is %s", state)
		}
		time.Sleep(due)
		w.expectNoPostOfTheWriter()
	})
}

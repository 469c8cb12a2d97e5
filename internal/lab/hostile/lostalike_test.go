package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/node"
)

// loseEverywhere has every shard go back to before a post, which another device may have deleted meanwhile.
// Neither the shards nor the writer then have a trace of which it was, so the writer must ask.
func (w *world) loseEverywhere(deleted bool) (id string) {
	w.start()
	loseAll := w.snapshot(w.writersShard(), wordShard())
	id = must(w.writer.Publish(w.ctx, api.Draft{Text: word})).ID
	if time.Sleep(due); deleted {
		must(w.reader.CreateIdentity(w.ctx, "same", node.SecretOf(w.writer.Key)))
		must(w.reader.Delete(w.ctx, id, "same"))
	}
	time.Sleep(3 * due)
	w.reader.host.Unplug()
	loseAll()
	time.Sleep(2 * time.Minute)
	w.expectWholeAnswerOf(0)
	if receipt := must(w.writer.Receipt(w.ctx, id)); receipt.State != api.Pending || receipt.Held != api.ByLoss {
		w.Fatalf("the receipt is %+v", receipt)
	}
	return id
}

func (w *world) expectWholeAnswerOf(posts int) {
	w.Helper()
	if found, partial := w.search(w.members[0], word); partial || len(found) != posts {
		w.Fatalf("the word has %d posts (partial: %t)", len(found), partial)
	}
}

func TestAPostThatEveryShardLosesIsPutBackOnItsAuthorsWord(t *testing.T) {
	simulate(t, 5, func(w *world) {
		must(w.writer.Confirm(w.ctx, w.loseEverywhere(false)))
		time.Sleep(due)
		w.expectWholeAnswerOf(1)
	})
}

func TestALookPutsBackNoPostThatAnotherDeviceMayHaveDeleted(t *testing.T) {
	simulate(t, 5, func(w *world) {
		must(w.writer.Cancel(w.ctx, w.loseEverywhere(true)))
		time.Sleep(2 * time.Hour)
		w.expectWholeAnswerOf(0)
		if pending := must(w.writer.Pending(w.ctx)); len(pending) > 0 {
			w.Errorf("pending: %+v", pending)
		}
	})
}

func TestAProfileThatEveryShardLosesWaitsForItsAuthorsWord(t *testing.T) {
	for name, wanted := range map[string]int{"confirmed": 1, "cancelled": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, func(w *world) {
				w.start()
				var shards []shard.Shard
				for _, term := range shard.TermsOf(must(w.writersKey().Profile(1, "heron", "", ""))) {
					shards = append(shards, term.Shard)
				}
				loseAll := w.snapshot(shards...)
				must(w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
				time.Sleep(3 * due)
				loseAll()
				time.Sleep(2 * time.Minute)
				held := must(w.writer.Pending(w.ctx))
				if len(held) != 1 || held[0].Held != api.ByLoss || !held[0].Cancellable {
					w.Fatalf("pending: %+v", held)
				}
				decide := w.writer.Cancel
				if wanted > 0 {
					decide = w.writer.Confirm
				}
				must(decide(w.ctx, held[0].ID))
				time.Sleep(time.Minute)
				found := must(w.reader.People(w.ctx, api.Request{Query: "heron"})).Results
				if left := must(w.writer.Pending(w.ctx)); len(found) != wanted || len(left) > 0 {
					w.Errorf("found %+v, and pending are %+v", found, left)
				}
			})
		})
	}
}

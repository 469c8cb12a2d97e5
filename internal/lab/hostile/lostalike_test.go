package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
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

package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A span has every fellow compare again. While more such records come, each comparison would then cause the next.
func TestAReplicaWithALeaseLogsOldRecordsThatItLackedByTheirTags(t *testing.T) {
	simulate(t, 8, func(w *world) {
		const posts = 200
		holders, at := w.holdersOf(wordShard()), wordShard().Position()
		replica, source, watcher := holders[0], holders[1], holders[6]
		w.corrupt([]*device{watcher})
		w.start()
		poll := func(from wire.Cursor) wire.Polled {
			request := wire.Poll{Arc: ring.Arc{From: at - 1, To: at}, Cursor: from}
			return must(ask(w.ctx, watcher.agent, wire.PollMethod, replica.peer(), request))
		}
		before := poll(wire.Cursor{}).Cursor
		for i := range posts {
			post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), fmt.Sprint(word, " ", i)))
			w.plant([]*device{source}, shard.Entry{Shard: wordShard(), Record: post})
		}
		w.restart(source) // so that its fellows compare
		time.Sleep(2 * due)
		if since := poll(before); len(since.Changes) != posts || len(since.Changed) > 0 {
			w.Errorf("its log has %d of %d tags, and %d spans", len(since.Changes), posts, len(since.Changed))
		}
	})
}

package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// No running peer has the old post's receipt.
func TestKnownBugOldPostsLackTheNewerSpellingsUntilTheirPeerIsUpgraded(t *testing.T) {
	simulate(t, 8, func(w *world) {
		old := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now().Add(-time.Hour), "O'Brien"))
		lists := map[shard.Shard][]*posting.Record{shard.Author(old.Author, shard.Posts): {old}}
		for _, firstReleaseTerm := range []string{"o", "brien"} {
			lists[shard.Word(firstReleaseTerm).Shard] = []*posting.Record{old}
		}
		w.plantLists(lists)
		w.start()
		must(w.writer.Publish(w.ctx, api.Draft{Text: "O'Brien"}))
		time.Sleep(2 * time.Minute)
		if found, _ := w.search(w.reader, "brien"); len(found) != 2 {
			w.Fatalf("a term of both posts finds %d", len(found))
		}
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, "obrien"); !partial && len(found) < 2 {
				return fmt.Errorf("a whole answer has %d of 2 posts", len(found))
			}
			return nil
		})
	})
}

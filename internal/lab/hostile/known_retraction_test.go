package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAGatewayAndAHolderCarryOutHalfOfAnEdit(t *testing.T) {
	simulate(t, 12, func(w *world) {
		_, retraction := w.withholdEdit("calm")
		w.plant(w.replicas(wordShard())[:1], shard.Entry{Shard: wordShard(), Record: retraction})
		w.start()
		time.Sleep(due)
		knownbug.Always(w, func() error {
			if found, partial := w.search(w.reader, word); len(found) == 0 && !partial {
				return errors.New("the post has left a word that its edit drops, though that edit was never made")
			}
			return nil
		})
	})
}

package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
)

// The post was imported after a purge, and two of the three that saved it have crashed.
// Only its epoch tells it from a post that the purge has missed.
func TestTheLastCopyOfAPostThatIsDatedBeforeAPurgeIsRepaired(t *testing.T) {
	simulate(t, 12, func(w *world) {
		post := must(w.writersKey().InEpoch(1).Post(time.Now().Add(-time.Hour), word))
		members := w.from(w.writersShard().Home)
		w.plantOnHolders(w.purgeOf(post))
		w.start()
		w.plant(members[2:3], shard.Entry{Shard: w.writersShard(), Record: post})
		for _, d := range members[:2] {
			w.check(d.Close())
		}
		w.restart(members[2])
		time.Sleep(2 * time.Minute)
		w.stopInTurn(members[2:3])
		if found, _ := w.search(w.reader, "from:"+post.Author.String()); len(found) != 1 {
			w.Error("the saved post is lost")
		}
	})
}

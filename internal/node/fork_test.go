package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/replica"
)

// A peer's folder is copied and the copy runs. After a cut of power, all start on their own folders.
func TestAMoveThatIsUndoneLeavesNoFlagAfterACutOfPower(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		t.Run(fmt.Sprint(restarts, " cuts"), func(t *testing.T) {
			inWorld(t, 8, 1000, func(_ *testing.T, w *world) {
				posts := w.savePosts(2)
				moved := w.peers[3]
				w.kill(moved)
				original := moved.disk.Snapshot()
				st := moved.disk.Open()
				must(0, errors.Join(st.Update(replica.MarkCopied), st.Close()))
				w.start(moved)
				time.Sleep(20 * time.Second)
				posts = append(posts, w.savePosts(2)...)
				time.Sleep(time.Minute) // until every fellow has that on disk
				for range restarts {
					for _, p := range w.peers {
						w.kill(p)
					}
					if original != nil {
						moved.disk, original = original, nil
					}
					for _, p := range w.peers {
						w.start(p)
					}
					w.neverWrong(due, w.peers[:1], posts)
				}
				w.neverWrong(50*time.Second, w.peers[:1], posts)
				for _, word := range numbered("word", 24) {
					w.findAll(w.peers[0], word, api.DefaultLimit)
				}
			})
		})
	}
}

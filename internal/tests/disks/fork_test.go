package disks_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// A peer's folder is copied and the copy runs. After a cut of power, all start on their own folders.
func TestAMoveThatIsUndoneLeavesNoFlagAfterACutOfPower(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		t.Run(fmt.Sprint(restarts, " cuts"), func(t *testing.T) {
			InWorld(t, 8, 1000, func(_ *testing.T, w *World) {
				posts := w.SavePosts(2)
				moved := w.Peers[3]
				w.Kill(moved)
				original := moved.Disk.Snapshot()
				st := moved.Disk.Open()
				Must(0, errors.Join(st.Update(replica.MarkCopied), st.Close()))
				w.Start(moved)
				time.Sleep(20 * time.Second)
				posts = append(posts, w.SavePosts(2)...)
				time.Sleep(time.Minute) // until every fellow has that on disk
				for range restarts {
					for _, p := range w.Peers {
						w.Kill(p)
					}
					if original != nil {
						moved.Disk, original = original, nil
					}
					for _, p := range w.Peers {
						w.Start(p)
					}
					w.NeverWrong(Due, w.Peers[:1], posts)
				}
				w.NeverWrong(50*time.Second, w.Peers[:1], posts)
				for _, word := range Numbered("word", 24) {
					w.FindAll(w.Peers[0], word, api.DefaultLimit)
				}
			})
		})
	}
}

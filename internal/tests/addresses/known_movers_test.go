package addresses_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugWritesWaitWhileMostMembersTakeNewPlaces(t *testing.T) {
	knownbug.InOneOf(t, 4, func(t *testing.T) (bug error) {
		var sockets roamers
		InEmptyWorld(t, sockets.add, func(_ *testing.T, w *World) {
			foundIn(w, "198.20", 5)
			for i := 2; i < 5; i++ {
				w.Peers[i].Host = Must(w.Net.AddAt(newSubnet(i), HomeLink))
				_ = sockets[i].Current.Swap(w.Peers[i].Host.Listen()).Close() // it cannot fail
			}
			var longest time.Duration
			for end, i := time.Now().Add(2*time.Minute), 0; time.Now().Before(end); i++ {
				began := time.Now()
				w.Save(w.Peers[0], api.Draft{Text: "storm" + MarksFor(i)})
				longest = max(longest, time.Since(began))
				time.Sleep(time.Second)
			}
			if longest > Due {
				bug = fmt.Errorf("a post waited for %v", longest)
			}
		})
		return bug
	})
}

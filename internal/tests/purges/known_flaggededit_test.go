package purges_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The post's one word is lost with its author's shard, and their holders may yet return.
func TestKnownBugAnEditOfAPostThatIsOutOfReachIsNeitherSavedNorHeld(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		post := l.Save(l.laptop, api.Draft{Text: l.lostWord()})
		time.Sleep(2 * time.Minute) // for the laptop's looks
		Offline(l.laptop, true)
		Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
		l.kill()
		Offline(l.laptop, false)
		l.Save(l.laptop, api.Draft{Text: l.words[0]})
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if pending := Must(l.laptop.Pending(l.Ctx)); len(pending) > 0 && pending[0].Held == "" {
				return fmt.Errorf("its %s waits for the %s", pending[0].Kind, pending[0].Waiting)
			}
			return nil
		})
	})
}

package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAFarDevicesFirstDatedPostAfterALossIsHeld(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		l.lose(l.phone)
		l.laptop.Host.SetLink(simnet.Link{Delay: 200 * time.Millisecond})
		time.Sleep(time.Minute)
		Must(l.laptop.Publish(l.Ctx, api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}))
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if pending := Must(l.laptop.Pending(l.Ctx)); len(pending) > 0 && pending[0].Held == api.ByPurge {
				return errors.New("the post is held, though its device is online and nobody has purged")
			}
			return nil
		})
	})
}

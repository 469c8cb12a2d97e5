package links_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/node"
)

// An earlier release's invitation holds the network's one secret, which cannot be changed.
func TestKnownBugAnEarlierReleasesInvitationNeverExpires(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		c := &Calendar{World: w}
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Closed = true }
		founder := w.Add()
		invited := Must(invitation.Parse(Must(founder.Invite(w.Ctx, founder.Host.Addr().String())).Text))
		invited.Secret = Must(store.Get(founder.Disk.Snapshot().Open(), store.Meta, []byte(metakey.NetworkSecret)))
		w.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.Invited = &invited }
		w.Grow(2)
		w.Save(founder, api.Draft{Text: "ourselves"})
		c.SuspendFor(365 * 24 * time.Hour)
		time.Sleep(time.Minute)
		finder := w.Add()
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if answer, _ := finder.Search(w.Ctx, api.Request{Query: "ourselves"}); len(answer.Results) > 0 {
				return errors.New("an invitation that was used a year ago still opens a closed network")
			}
			return nil
		})
	})
}

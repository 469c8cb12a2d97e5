package load_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const slowMembers, slowPosts = 16, 160

// slowOutcome is what came of posting at four a second. Those that are pending have had 40 s more.
type slowOutcome struct{ summonses, flagged, pending atomic.Int64 }

// postOnSlowDisks gives so many members a sync time, and has all take turns to post twelve words and to search.
func postOnSlowDisks(t *testing.T, slow int, syncTime time.Duration) *slowOutcome {
	t.Helper()
	var outcome slowOutcome
	InEmptyWorld(t, func(cfg *node.Config) {
		cfg.UploadBitsPerSecond = upload.DefaultBitsPerSecond
		cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
			if code == wire.SummonMethod.Code {
				outcome.summonses.Add(1)
			}
			return next()
		}
	}, func(_ *testing.T, w *World) {
		w.Grow(slowMembers)
		time.Sleep(30 * time.Second)
		for _, p := range w.Peers[:slow] {
			p.Disk.SetSyncDelay(syncTime)
			defer p.Disk.SetSyncDelay(0)
		}
		var requests sync.WaitGroup
		for i := range slowPosts {
			p, text := w.Peers[i%slowMembers], ""
			for word := range 12 {
				text += fmt.Sprintf("rain%dx%d ", i, word)
			}
			requests.Go(func() { Must(p.Publish(w.Ctx, api.Draft{Text: text})) })
			requests.Go(func() {
				if Must(p.Search(w.Ctx, api.Request{Query: fmt.Sprint("snow", i)})).Partial {
					outcome.flagged.Add(1)
				}
			})
			time.Sleep(time.Second / 4)
		}
		time.Sleep(40 * time.Second)
		requests.Wait()
		for _, p := range w.Peers {
			outcome.pending.Add(int64(len(Must(p.Pending(w.Ctx)))))
		}
	})
	return &outcome
}

func TestSlowDisksSetOffNoStormOfAppeals(t *testing.T) {
	for name, c := range map[string]struct {
		slow     int
		syncTime time.Duration
	}{
		"all are late":         {slowMembers, 700 * time.Millisecond},
		"most outlast a round": {slowMembers * 3 / 4, 1600 * time.Millisecond},
		"all miss some leases": {slowMembers, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			outcome := postOnSlowDisks(t, c.slow, c.syncTime)
			if summonses, pending := outcome.summonses.Load(), outcome.pending.Load(); summonses > 5*slowPosts || pending > 0 {
				t.Errorf("%d posts drew %d summonses, and %d are pending", slowPosts, summonses, pending)
			}
		})
	}
}

// Polls go on while what they have listed is being synced.
func TestDisksThatAllSyncSlowlyFlagNoAnswer(t *testing.T) {
	if flagged := postOnSlowDisks(t, slowMembers, 3*time.Second).flagged.Load(); flagged > 0 {
		t.Errorf("%d of %d answers are flagged", flagged, slowPosts)
	}
}

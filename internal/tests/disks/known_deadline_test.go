package disks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func wantLateReply(t *testing.T, w *World, p *Peer, draft api.Draft) {
	began := time.Now()
	Must(p.Publish(w.Ctx, draft))
	took := time.Since(began)
	knownbug.Always(t, func() error {
		if took > 2*time.Second {
			return fmt.Errorf("the reply took %v", took)
		}
		return nil
	})
}

// The post's commit waits for that of its claim, which is the first to show that the disk is slow.
func TestKnownBugTheFirstPostOnADiskThatHasSlowedIsAnsweredLate(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		w.Save(w.Peers[1], api.Draft{Text: "calm"})
		w.Peers[1].Disk.SetSyncDelay(1200 * time.Millisecond)
		wantLateReply(t, w, w.Peers[1], api.Draft{Text: "storm"})
	})
}

func TestKnownBugAGuardedPostFromAfarIsAnsweredLate(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		phone.Host.SetLink(simnet.Link{Delay: 750 * time.Millisecond})
		w.Pend(phone, api.Draft{Text: "calm"})
		w.Drain(phone)
		wantLateReply(t, w, phone, api.Draft{Text: "storm", Time: time.Now().Add(-time.Hour), UnlessDeleted: true})
	})
}

package disks_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// Each case starts the disks of a known bug, with nobody else in reach. Only the past differs: here the peers stopped
// as their disks were copied. So whatever flags the bug's answers flags these, which must be whole within a minute.
func TestDisksThatHaveMissedNothingAnswerWhole(t *testing.T) {
	for bug, twin := range map[string]struct {
		size  int
		moved bool
	}{
		"SnapshotsOfEveryDiskLosePostsUnflagged":          {size: 5},
		"AQuorumOfEarlyBackupsWithNoLiveSeedAnswersAlone": {size: 3},
		"BackupsThatAreMarkedLatestLosePostsUnflagged":    {size: 5, moved: true},
	} {
		t.Run(bug, func(t *testing.T) {
			OverDays(t, twin.size, 0, func(_ *testing.T, c *Calendar) {
				time.Sleep(time.Minute)
				if c.KillAll(c.Peers); twin.moved {
					copyFolders(c.Peers...)()
					for _, p := range c.Peers {
						st := p.Disk.Open()
						Must(0, errors.Join(st.Update(replica.UnmarkCopied), st.Close()))
					}
				}
				startAll(c, c.Peers)
				time.Sleep(time.Minute)
				c.Expect("beacon")
			})
		})
	}
}

func TestNoSnapshotHoldsAPostThatIsRefused(t *testing.T) {
	InWorld(t, 5, 2, func(t *testing.T, w *World) {
		laptop := w.Phone()
		w.Save(laptop, api.Draft{Text: "first"})
		phone := w.LaptopOf(laptop)
		NextPeriod()
		w.Save(laptop, api.Draft{Text: "second"})
		w.Save(laptop, api.Draft{Text: "third"})

		reply := make(chan error, 1)
		go func() {
			_, err := phone.Publish(w.Ctx, api.Draft{Text: "excess"})
			reply <- err
		}()
		var snapshots []*simdisk.Disk
		for ; len(reply) == 0; time.Sleep(5 * time.Millisecond) {
			snapshots = append(snapshots, phone.Disk.Snapshot())
		}
		if _, refused := errors.AsType[*api.RateLimitError](<-reply); !refused || len(snapshots) < 3 {
			t.Fatalf("refused %t, with %d snapshots", refused, len(snapshots))
		}
		for i, snapshot := range snapshots {
			w.Kill(phone)
			phone.Disk = snapshot
			if w.Start(phone); len(w.Listed(phone)) > 0 {
				t.Fatalf("snapshot %d would publish %v", i, w.Listed(phone))
			}
		}
	})
}

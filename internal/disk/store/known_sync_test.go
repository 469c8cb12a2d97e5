package store

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugOneFailedSyncStopsAStoreUntilItIsReopened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, f := failLogSyncs(t, tempPath(t))
		f.log.sync = func(*os.File) error { return errors.New("input/output error") }
		if put(s, "unsure", "3") == nil {
			t.Fatal("an update whose sync has failed is called made")
		}
		f.log.sync = syncData
		time.Sleep(time.Hour)
		knownbug.Always(t, func() error { return put(s, "later", "4") })
	})
}

package store_test

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func init() {
	store.Simulated, store.Load = func() func() store.Store { return simdisk.NewDisk().Open }, simdisk.Load
}

const syncDelay = 8 * time.Millisecond

func slowDisk() *simdisk.Disk {
	d := simdisk.NewDisk()
	d.SetSyncDelay(syncDelay)
	return d
}

func TestUpdatesShareASyncAndNoneWaitsForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start, want := slowDisk().Open(), time.Now(), store.NumberedModel(0, 100)
		var wg sync.WaitGroup
		wg.Go(func() {
			if err := store.Put(s, "first", "1"); err != nil || time.Since(start) != syncDelay {
				t.Errorf("the first update: %v after %v", err, time.Since(start))
			}
		})
		time.Sleep(syncDelay * 3 / 4)
		for k, v := range want {
			wg.Go(func() {
				if err := store.Put(s, k, v); err != nil || time.Since(start) != 2*syncDelay {
					t.Errorf("a queued update: %v after %v", err, time.Since(start))
				}
			})
		}
		store.WantContents(t, s, store.Model{}) // Written but not yet synced.
		wg.Wait()
		want["first"] = "1"
		store.WantContents(t, s, want)
	})
}

func TestPowerLossDuringASync(t *testing.T) {
	for after, want := range map[time.Duration]store.Model{
		syncDelay / 4:     {"saved": "1"},
		syncDelay * 3 / 4: {"saved": "1", "in flight": "2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := slowDisk()
			old := d.Open()
			store.Must(t, store.Put(old, "saved", "1"))
			result := make(chan error)
			go func() { result <- store.Put(old, "in flight", "2") }()
			time.Sleep(after)
			d.PowerLoss()
			restarted := d.Open()
			store.WantError(t, <-result, store.ErrClosed)
			store.WantError(t, store.Put(old, "late", "3"), store.ErrClosed)
			store.WantError(t, old.View(func(store.Reader) error { return nil }), store.ErrClosed)
			store.Must(t, old.Close())
			store.WantContents(t, restarted, want)
			store.WantContents(t, d.Open(), want)
		})
	}
}

func TestSnapshotsAndSharedRunsAreIndependent(t *testing.T) {
	run, err := simdisk.NewRun(store.NumberedModel(0, 100).Entries)
	store.Must(t, err)
	d := simdisk.NewDisk()
	store.Must(t, d.Share(store.Postings, run, []byte(store.Numbered(90)), nil))
	store.Must(t, d.Share(store.Postings, run, nil, []byte(store.Numbered(9))))
	store.WantError(t, d.Share(store.Postings, run, []byte(store.Numbered(9)), []byte(store.Numbered(20))), simdisk.ErrOccupied)
	store.Must(t, store.Put(d.Open(), "edit", "0"))
	base := store.NumberedModel(0, 10)
	maps.Copy(base, store.NumberedModel(90, 100))
	base["edit"] = "0"

	stores := []store.Store{d.Open(), d.Snapshot().Open(), d.Snapshot().Open()}
	var wg sync.WaitGroup
	for i, s := range stores {
		wg.Go(func() {
			if err := store.Remove(s, store.Numbered(i)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	for i, s := range stores {
		want := maps.Clone(base)
		delete(want, store.Numbered(i))
		store.WantContents(t, s, want)
	}
}

func TestFullDiskStillShrinks(t *testing.T) {
	d := simdisk.NewDisk()
	s, want := d.Open(), store.NumberedModel(0, 10)
	store.Must(t, simdisk.Load(s, store.Postings, want.Entries))
	d.SetFull(true)
	store.WantError(t, store.Put(s, "more", "1"), store.ErrFull)
	store.WantShrinks(t, s, want)
	d.SetFull(false)
	store.Must(t, store.Put(s, "more", "1"))
}

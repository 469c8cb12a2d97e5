package store

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const syncDelay = 8 * time.Millisecond

func slowDisk() *Disk {
	d := NewDisk()
	d.SetSyncDelay(syncDelay)
	return d
}

func TestUpdatesShareASyncAndNoneWaitsForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start, want := slowDisk().Open(), time.Now(), numberedModel(0, 100)
		var wg sync.WaitGroup
		wg.Go(func() {
			if err := put(s, "first", "1"); err != nil || time.Since(start) != syncDelay {
				t.Errorf("the first update: %v after %v", err, time.Since(start))
			}
		})
		time.Sleep(syncDelay * 3 / 4)
		for k, v := range want {
			wg.Go(func() {
				if err := put(s, k, v); err != nil || time.Since(start) != 2*syncDelay {
					t.Errorf("a queued update: %v after %v", err, time.Since(start))
				}
			})
		}
		wantContents(t, s, model{}) // Written but not yet synced.
		wg.Wait()
		want["first"] = "1"
		wantContents(t, s, want)
	})
}

func TestPowerLossDuringASync(t *testing.T) {
	for after, want := range map[time.Duration]model{
		syncDelay / 4:     {"saved": "1"},
		syncDelay * 3 / 4: {"saved": "1", "in flight": "2"},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := slowDisk()
			old := d.Open()
			must(t, put(old, "saved", "1"))
			result := make(chan error)
			go func() { result <- put(old, "in flight", "2") }()
			time.Sleep(after)
			d.PowerLoss()
			restarted := d.Open()
			wantError(t, <-result, ErrClosed)
			wantError(t, put(old, "late", "3"), ErrClosed)
			wantError(t, old.View(func(Reader) error { return nil }), ErrClosed)
			must(t, old.Close())
			wantContents(t, restarted, want)
			wantContents(t, d.Open(), want)
		})
	}
}

func TestSnapshotsAndSharedRunsAreIndependent(t *testing.T) {
	run, err := NewRun(numberedModel(0, 100).entries)
	must(t, err)
	d := NewDisk()
	must(t, d.Share(Postings, run, []byte(numbered(90)), nil))
	must(t, d.Share(Postings, run, nil, []byte(numbered(9))))
	wantError(t, d.Share(Postings, run, []byte(numbered(9)), []byte(numbered(20))), errOccupied)
	must(t, put(d.Open(), "edit", "0"))
	base := numberedModel(0, 10)
	maps.Copy(base, numberedModel(90, 100))
	base["edit"] = "0"

	stores := []Store{d.Open(), d.Snapshot().Open(), d.Snapshot().Open()}
	var wg sync.WaitGroup
	for i, s := range stores {
		wg.Go(func() {
			if err := remove(s, numbered(i)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	for i, s := range stores {
		want := maps.Clone(base)
		delete(want, numbered(i))
		wantContents(t, s, want)
	}
}

func TestFullDiskStillShrinks(t *testing.T) {
	d := NewDisk()
	s, want := d.Open(), numberedModel(0, 10)
	must(t, Load(s, Postings, want.entries))
	d.SetFull(true)
	wantError(t, put(s, "more", "1"), ErrFull)
	wantShrinks(t, s, want)
	d.SetFull(false)
	must(t, put(s, "more", "1"))
}

// wantShrinks checks that a full store can put a tombstone in a post's place, and delete.
func wantShrinks(t *testing.T, s Store, want model) {
	t.Helper()
	must(t, put(s, numbered(0), "tombstone"))
	want[numbered(0)] = "tombstone"
	for i := len(want) - 1; i > 0; i -= 2 {
		must(t, remove(s, numbered(i)))
		delete(want, numbered(i))
	}
	wantContents(t, s, want)
}

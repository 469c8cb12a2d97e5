package writes_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

const answeredWithin = 2*time.Second + 50*time.Millisecond

func TestOverlappingRepeatsOverTheRateAreAnsweredInTime(t *testing.T) {
	const rate = 4
	InWorld(t, 5, rate, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.LaptopOf(phone)
		Offline(phone, true)
		var late atomic.Bool
		var sending sync.WaitGroup
		for _, word := range Numbered("word", 4*rate) {
			draft := api.Draft{Text: word, Time: time.Now().Add(-time.Hour), RequestID: word}
			for range 3 {
				sending.Go(func() {
					began := time.Now()
					_, _ = phone.Publish(w.Ctx, draft) // most are refused
					late.CompareAndSwap(false, time.Since(began) > answeredWithin)
				})
			}
			time.Sleep(400 * time.Millisecond)
		}
		sending.Wait()
		if late.Load() {
			t.Error("a post is answered late")
		}
	})
}

func TestChangesOfAPendingProfileAreAnsweredInTime(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		Offline(phone, true)
		phone.Disk.SetSyncDelay(10 * time.Millisecond)
		var changing sync.WaitGroup
		for i, bio := range Numbered("bio", 60) {
			changing.Go(func() {
				began := time.Now()
				Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: &bio}))
				if took := time.Since(began); took > answeredWithin {
					t.Errorf("%s is answered after %v", bio, took)
				}
			})
			time.Sleep(time.Duration(1+i/40*300) * time.Millisecond) // a burst, and then a trickle
		}
		changing.Wait()
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron//bio59/")
	})
}

func TestAnImportLeavesItsMemberSomeOfTheRate(t *testing.T) {
	InWorld(t, 5, 30, func(t *testing.T, w *World) {
		phone, imported := w.Phone(), 0
		for range 2 {
			NextPeriod()
			for ; ; imported++ {
				old := api.Draft{Text: "old", Time: time.Unix(int64(1000+imported), 0), Import: "archive"}
				if _, err := phone.Publish(w.Ctx, old); err != nil {
					break
				}
			}
			for range 3 {
				w.Save(phone, api.Draft{Text: "new"})
			}
		}
		if imported != 2*27 {
			t.Errorf("%d posts were imported in two periods", imported)
		}
	})
}

package purges_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestACancelledTakeBackKeepsItsPosts(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		draft := api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
		var shared api.Receipt
		for _, draft.Import = range []string{"first", "second"} {
			shared = w.Save(phone, draft)
		}
		w.RestartOffline(phone, 0)
		// Of two orders, the one that is cancelled first gives nothing back.
		for _, until := range []int64{2000, 3000} {
			Must(phone.DeletePosts(w.Ctx, api.Purge{Import: "first", Until: time.Unix(until, 0)}))
		}
		for i, order := range Must(phone.Pending(w.Ctx)) {
			Must(phone.Cancel(w.Ctx, order.ID))
			if imports := Must(phone.Imports(w.Ctx)); len(imports) != i+1 {
				t.Fatalf("after %d cancels: %+v", i+1, imports)
			}
		}
		Offline(phone, false)
		w.Purge(phone, api.Purge{Import: "second"})
		time.Sleep(Due)
		w.ExpectShown("tide", shared)
		w.Purge(phone, api.Purge{Import: "first"})
		w.ExpectShown("tide")
	})
}

func TestARemovalOnAFullDiskEndsThePendingVersionsToo(t *testing.T) {
	for _, change := range []api.ProfileChange{{Username: new("egret")}, api.ProfileDraft{Username: "egret"}.Change()} {
		t.Run(fmt.Sprint("whole=", change.Bio != nil), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
				Offline(phone, true)
				Must(phone.ChangeProfile(w.Ctx, change))
				phone.Disk.SetFull(true)
				Offline(phone, false)
				time.Sleep(90 * time.Second)
				Must(phone.RemoveProfile(w.Ctx, ""))
				w.Drain(phone)
				w.ExpectProfile(key, "")
			})
		})
	}
}

// A disk that hangs holds a post between its ruling and its delivery, as a suspend can.
func TestAPostThatIsHeldUpInItsAdmissionDoesNotOutliveAPurge(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(phone, api.Draft{Text: "tide"})
		NextPeriod()
		phone.Disk.SetSyncDelay(30 * time.Second)
		var publishing sync.WaitGroup
		publishing.Go(func() {
			_, err := phone.Publish(w.Ctx, api.Draft{Text: "regret"})
			if err != nil && !strings.Contains(err.Error(), "may yet be made") {
				t.Errorf("the post is refused: %v", err)
			}
		})
		time.Sleep(time.Second)
		phone.Disk.SetSyncDelay(0)
		w.Purge(laptop, api.Purge{All: true})
		publishing.Wait()
		w.Eventually("the post is on disk", func() bool { return len(w.Listed(phone)) > 0 })
		w.ExpectHeld(phone, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestABacklogOfASharedIdentityWastesNoUpload(t *testing.T) {
	Long(t)
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		const posts = 200
		writer := w.AddWriter(400_000)
		w.Save(writer, api.Draft{Text: "tide"})
		NextPeriod()
		alone := w.SaveAll(writer, posts, "one two three")
		Must(writer.Secret(w.Ctx, ""))
		NextPeriod()
		// Asking for cutoffs adds under a half.
		if shared := w.SaveAll(writer, posts, "four five six"); shared > alone*8/5 {
			t.Fatalf("it takes %v of virtual time, and %v once the secret is exported", alone, shared)
		}
	})
}

package disks_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestARestoredPurgeWaitsToBeAskedForAgain(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		begun := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		Offline(phone, true)
		restore := w.BackUp(phone)
		Offline(phone, false)
		w.Purge(phone, api.Purge{All: true, Until: begun.Until})
		imported := w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})

		restore()
		time.Sleep(time.Minute)
		w.ExpectShown("tide", imported)
		if pending := Must(phone.Pending(w.Ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
			t.Errorf("pending are %+v", pending)
		}
		w.Purge(phone, api.Purge{All: true, Until: begun.Until})
		time.Sleep(Due)
		w.ExpectShown("tide")
	})
}

func TestARestoredPeerKnowsThatItsSecretsMayBeElsewhere(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		laptop := w.Phone()
		deleted := w.Save(laptop, api.Draft{Text: "tide"})
		restore := w.BackUp(laptop)
		Must(laptop.Delete(w.Ctx, deleted.ID, ""))
		phone := w.LaptopOf(laptop)
		Offline(phone, true)
		w.Pend(phone, api.Draft{Text: "tide"})

		restore()
		time.Sleep(Due)
		if state := Must(laptop.Receipt(w.Ctx, deleted.ID)).State; state != api.Deleted {
			t.Errorf("a deleted post is %s", state)
		}
		w.Purge(laptop, api.Purge{All: true, Leave: true})
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectShown("tide")
	})
}

// backUpAPendingDelete leaves a phone offline, with the delete of a saved post pending.
func backUpAPendingDelete(w *World) (phone *Peer, post api.Receipt, restore func()) {
	phone = w.Phone()
	post = w.Save(phone, api.Draft{Text: "tide"})
	Offline(phone, true)
	Must(phone.Delete(w.Ctx, post.ID, ""))
	return phone, post, w.BackUp(phone)
}

func TestARestoredBackupRunsNoDeleteThatWasCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, post, restore := backUpAPendingDelete(w)
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		time.Sleep(Due)
		w.ExpectShown("tide", post)

		for _, start := range []func(){restore, func() { w.Restart(phone) }} {
			start()
			time.Sleep(time.Minute)
			w.ExpectShown("tide", post)
			if pending := Must(phone.Pending(w.Ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
				t.Fatalf("pending are %+v", pending)
			}
		}
		Must(phone.Cancel(w.Ctx, post.ID))
		w.ExpectListed(phone)
	})
}

func TestARestoredDeleteGoesOnOnceItIsKnownToBeMeant(t *testing.T) {
	for name, mean := range map[string]func(w *World, phone *Peer, id string, restore func()){
		"the original has made it": func(w *World, phone *Peer, _ string, restore func()) {
			Offline(phone, false)
			w.Drain(phone)
			Offline(phone, true)
			restore()
		},
		"it is repeated before a crash": func(w *World, phone *Peer, id string, restore func()) {
			restore()
			Must(phone.Delete(w.Ctx, id, ""))
			w.Restart(phone)
		},
		"a purge covers it": func(w *World, phone *Peer, _ string, restore func()) {
			restore()
			Offline(phone, false)
			w.Purge(phone, api.Purge{All: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone, post, restore := backUpAPendingDelete(w)
				mean(w, phone, post.ID, restore)
				time.Sleep(time.Minute)
				Offline(phone, false)
				w.Drain(phone)
				time.Sleep(Due)
				w.ExpectShown("tide")
			})
		})
	}
}

// copyOf starts a copy of a device's folder beside it.
func copyOf(w *World, original *Peer) *Peer {
	copied := w.Phone()
	w.Kill(copied)
	copied.Disk = original.Disk.Snapshot()
	w.BackUp(copied)()
	return copied
}

func TestTheOriginalOfACopiedFolderLearnsOfTheCopysDelete(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide"})
		copied := copyOf(w, phone)
		Must(copied.Delete(w.Ctx, post.ID, ""))
		w.Drain(copied)
		w.Kill(copied)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("the receipt says %s", state)
		}
	})
}

func TestThePurgeOfAnOriginalStopsAPostThatIsPendingOnItsCopy(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		copied := copyOf(w, phone)
		time.Sleep(Due)
		Offline(copied, true)
		w.Pend(copied, api.Draft{Text: "regret"})
		w.Purge(phone, api.Purge{All: true})
		Offline(copied, false)
		w.ExpectHeld(copied, api.ByPurge)
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

// A snapshot passes for a restart, and cannot know of a cancel that never left the device.
func TestASnapshotOfACancelledLeavingSparesLaterPosts(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		first := w.Save(phone, api.Draft{Text: "tide"})
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		begun := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true, Leave: true}))
		snapshot := phone.Disk.Snapshot()
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		w.Kill(phone)
		Offline(phone, false)
		time.Sleep(time.Minute)
		later := w.Save(laptop, api.Draft{Text: "tide"})

		phone.Disk = snapshot
		w.Start(phone)
		time.Sleep(time.Minute)
		w.ExpectShown("tide", first, later)
		if pending := Must(phone.Pending(w.Ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
			t.Errorf("pending are %+v", pending)
		}

		w.Kill(phone)
		w.Start(phone)
		time.Sleep(time.Minute)
		w.ExpectShown("tide", first, later)
		w.Purge(phone, api.Purge{All: true, Leave: true, Until: begun.Until})
		time.Sleep(Due)
		w.ExpectShown("tide")
	})
}

func TestALeavingThatIsPolledAcrossARestartSparesNothing(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(phone, api.Draft{Text: "tide"})
		Offline(phone, true)
		begun := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true, Leave: true}))
		time.Sleep(time.Minute)
		w.Save(laptop, api.Draft{Text: "tide"})

		w.Kill(phone)
		w.Start(phone)
		Offline(phone, false)
		w.Purge(phone, api.Purge{All: true, Leave: true, Until: begun.Until})
		time.Sleep(Due)
		w.ExpectShown("tide")
	})
}

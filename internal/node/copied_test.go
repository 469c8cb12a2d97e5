package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// backUp copies a device's folder, and returns a function that restores it.
func (w *world) backUp(p *peer) (restore func()) {
	copied := p.disk.Snapshot()
	return func() {
		w.kill(p)
		p.disk = copied
		st := copied.Open()
		must(0, errors.Join(st.Update(node.MarkCopied), st.Close()))
		w.tune = func(cfg *node.Config) { cfg.ClientOnly = true }
		w.start(p)
	}
}

func TestARestoredPurgeWaitsToBeAskedForAgain(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "tide"})
		offline(phone, true)
		begun := must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		restore := w.backUp(phone)
		offline(phone, false)
		w.purge(phone, api.Purge{All: true, Until: begun.Until})
		imported := w.save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})

		restore()
		time.Sleep(time.Minute)
		w.expectShown("tide", imported)
		if pending := must(phone.Pending(w.ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
			t.Errorf("pending are %+v", pending)
		}
		w.purge(phone, api.Purge{All: true, Until: begun.Until})
		time.Sleep(due)
		w.expectShown("tide")
	})
}

func TestARestoredPeerKnowsThatItsSecretsMayBeElsewhere(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		laptop := w.phone()
		deleted := w.save(laptop, api.Draft{Text: "tide"})
		restore := w.backUp(laptop)
		must(laptop.Delete(w.ctx, deleted.ID, ""))
		phone := w.laptopOf(laptop)
		offline(phone, true)
		w.pend(phone, api.Draft{Text: "tide"})

		restore()
		time.Sleep(due)
		if state := must(laptop.Receipt(w.ctx, deleted.ID)).State; state != api.Deleted {
			t.Errorf("a deleted post is %s", state)
		}
		w.purge(laptop, api.Purge{All: true, Leave: true})
		offline(phone, false)
		time.Sleep(time.Minute)
		w.expectShown("tide")
	})
}

// backUpAPendingDelete leaves a phone offline, with the delete of a saved post pending.
func (w *world) backUpAPendingDelete() (phone *peer, post api.Receipt, restore func()) {
	phone = w.phone()
	post = w.save(phone, api.Draft{Text: "tide"})
	offline(phone, true)
	must(phone.Delete(w.ctx, post.ID, ""))
	return phone, post, w.backUp(phone)
}

func TestARestoredBackupRunsNoDeleteThatWasCancelled(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone, post, restore := w.backUpAPendingDelete()
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		offline(phone, false)
		time.Sleep(due)
		w.expectShown("tide", post)

		for _, start := range []func(){restore, func() { w.restart(phone) }} {
			start()
			time.Sleep(time.Minute)
			w.expectShown("tide", post)
			if pending := must(phone.Pending(w.ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
				t.Fatalf("pending are %+v", pending)
			}
		}
		must(phone.Cancel(w.ctx, post.ID))
		w.expectListed(phone)
	})
}

func TestARestoredDeleteGoesOnOnceItIsKnownToBeMeant(t *testing.T) {
	for name, mean := range map[string]func(w *world, phone *peer, id string, restore func()){
		"the original has made it": func(w *world, phone *peer, _ string, restore func()) {
			offline(phone, false)
			w.drain(phone)
			offline(phone, true)
			restore()
		},
		"it is repeated before a crash": func(w *world, phone *peer, id string, restore func()) {
			restore()
			must(phone.Delete(w.ctx, id, ""))
			w.restart(phone)
		},
		"a purge covers it": func(w *world, phone *peer, _ string, restore func()) {
			restore()
			offline(phone, false)
			w.purge(phone, api.Purge{All: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 6, 100, func(_ *testing.T, w *world) {
				phone, post, restore := w.backUpAPendingDelete()
				mean(w, phone, post.ID, restore)
				time.Sleep(time.Minute)
				offline(phone, false)
				w.drain(phone)
				time.Sleep(due)
				w.expectShown("tide")
			})
		})
	}
}

// copyOf starts a copy of a device's folder beside it.
func (w *world) copyOf(original *peer) *peer {
	copied := w.phone()
	w.kill(copied)
	copied.disk = original.disk.Snapshot()
	w.backUp(copied)()
	return copied
}

func TestTheOriginalOfACopiedFolderLearnsOfTheCopysDelete(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		post := w.save(phone, api.Draft{Text: "tide"})
		copied := w.copyOf(phone)
		must(copied.Delete(w.ctx, post.ID, ""))
		w.drain(copied)
		w.kill(copied)
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Deleted {
			t.Errorf("the receipt says %s", state)
		}
	})
}

func TestThePurgeOfAnOriginalStopsAPostThatIsPendingOnItsCopy(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "tide"})
		copied := w.copyOf(phone)
		time.Sleep(due)
		offline(copied, true)
		w.pend(copied, api.Draft{Text: "regret"})
		w.purge(phone, api.Purge{All: true})
		offline(copied, false)
		w.drain(copied)
		time.Sleep(due)
		w.expectShown("regret")
	})
}

// A snapshot passes for a restart, and cannot know of a later cancel.
func TestASnapshotOfACancelledLeavingSparesLaterPosts(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "tide"})
		offline(phone, true)
		begun := must(phone.DeletePosts(w.ctx, api.Purge{All: true, Leave: true}))
		snapshot := phone.disk.Snapshot()
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		offline(phone, false)
		time.Sleep(time.Minute)
		later := w.save(phone, api.Draft{Text: "tide"})

		w.kill(phone)
		phone.disk = snapshot
		w.start(phone)
		time.Sleep(time.Minute)
		w.expectShown("tide", later)
		if pending := must(phone.Pending(w.ctx)); len(pending) != 1 || pending[0].Waiting != api.ForConfirmation {
			t.Errorf("pending are %+v", pending)
		}

		w.kill(phone)
		w.start(phone)
		time.Sleep(time.Minute)
		w.expectShown("tide", later)
		w.purge(phone, api.Purge{All: true, Leave: true, Until: begun.Until})
		time.Sleep(due)
		w.expectShown("tide")
	})
}

func TestALeavingThatIsPolledAcrossARestartSparesNothing(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.save(phone, api.Draft{Text: "tide"})
		offline(phone, true)
		begun := must(phone.DeletePosts(w.ctx, api.Purge{All: true, Leave: true}))
		time.Sleep(time.Minute)
		w.save(laptop, api.Draft{Text: "tide"})

		w.kill(phone)
		w.start(phone)
		offline(phone, false)
		w.purge(phone, api.Purge{All: true, Leave: true, Until: begun.Until})
		time.Sleep(due)
		w.expectShown("tide")
	})
}

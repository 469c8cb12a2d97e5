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

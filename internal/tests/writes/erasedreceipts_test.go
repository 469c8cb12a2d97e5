package writes_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// expectForgotten checks that a device's own tables lack some texts.
func expectForgotten(w *World, device *Peer, texts ...string) {
	w.T.Helper()
	Must(0, device.Disk.Snapshot().Open().View(func(tx store.Reader) error {
		for _, table := range []store.Table{store.Receipts, store.Outbox, store.Meta} {
			for _, value := range store.Under(tx, table, nil) {
				for _, text := range texts {
					if bytes.Contains(value, []byte(text)) {
						w.T.Errorf("the device still has %q", text)
					}
				}
			}
		}
		return nil
	}))
}

func TestADeviceErasesWhatAnotherHasDeletedOrEditedAtItsNextRecheck(t *testing.T) {
	bothWays(t, "purges", func(t *testing.T, w *World, purges bool) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		deleted, edited := w.Save(phone, api.Draft{Text: "my regret"}), w.Save(phone, api.Draft{Text: "my address"})
		time.Sleep(Due)
		if purges {
			w.Purge(laptop, api.Purge{All: true})
		} else {
			Must(laptop.Delete(w.Ctx, deleted.ID, ""))
			correct(w, laptop, edited, "my number", api.Saved)
			time.Sleep(time.Minute)
			expectForgotten(w, phone, "regret", "address")
			if state := Must(phone.Receipt(w.Ctx, edited.ID)).State; state != api.Saved {
				t.Errorf("the edited post is %s", state)
			}
			Must(laptop.Delete(w.Ctx, edited.ID, ""))
		}
		time.Sleep(70 * time.Second)
		expectForgotten(w, phone, "regret", "address", "number")
		w.ExpectListed(phone)
	})
}

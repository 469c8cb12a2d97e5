package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// The stall ends at every stage of the reply's wait, so also after the edit has been kept.
func TestAnEditOfARemovedProfileIsNeverCalledSaved(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		for stall := time.Second; stall < 2*time.Second; stall += 100 * time.Millisecond {
			must(phone.ChangeProfile(w.ctx, api.ProfileChange{Username: new("ana")}))
			time.Sleep(due)
			must(laptop.RemoveProfile(w.ctx, ""))
			time.Sleep(due)
			offline(phone, true)
			time.AfterFunc(stall, func() { offline(phone, false) })
			if receipt, err := phone.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("back")}); err == nil && receipt.State == api.Saved {
				t.Errorf("after a stall of %v the edit is called saved", stall)
			}
			time.Sleep(due)
		}
	})
}

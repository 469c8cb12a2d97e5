package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The stall ends at every stage of the reply's wait, so also after the edit has been kept.
func TestAnEditOfARemovedProfileIsNeverCalledSaved(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for stall := time.Second; stall < 2*time.Second; stall += 100 * time.Millisecond {
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("ana")}))
			time.Sleep(Due)
			Must(laptop.RemoveProfile(w.Ctx, ""))
			time.Sleep(Due)
			Offline(phone, true)
			time.AfterFunc(stall, func() { Offline(phone, false) })
			if receipt, err := phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("back")}); err == nil && receipt.State == api.Saved {
				t.Errorf("after a stall of %v the edit is called saved", stall)
			}
			time.Sleep(Due)
		}
	})
}

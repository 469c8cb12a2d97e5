package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnAppDoesNotSendACancelledProfileAgain(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		key := Must(App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		Offline(phone, true)
		go func() {
			for len(w.Listed(phone)) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		}()
		if _, err := App(phone).RemoveProfile(w.Ctx, ""); !errors.Is(err, api.ErrConflict) {
			t.Errorf("the request that was cancelled: %v", err)
		}
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron///")
	})
}

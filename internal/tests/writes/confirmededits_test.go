package writes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// confirmTheFirstOfTwoHeldEdits confirms an edit of the bio, and leaves a later one unanswered.
func confirmTheFirstOfTwoHeldEdits(w *World, phone, laptop *Peer, key string, second api.ProfileChange) error {
	Offline(phone, true)
	Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("first")}))
	Must(phone.ChangeProfile(w.Ctx, second))
	Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("laptop"), DisplayName: new("laptop")}))
	Offline(phone, false)
	Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile, api.ByProfile)[0].ID))
	time.Sleep(time.Minute)
	if shown := Must(w.Peers[0].Profile(w.Ctx, key)).Results[0]; shown.Bio != "first" || shown.DisplayName != "laptop" {
		return fmt.Errorf("the bio is %q, and the display name %q", shown.Bio, shown.DisplayName)
	}
	return nil
}

func TestConfirmingAnEditLeavesOneOfAnotherFieldHeld(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Must(0, confirmTheFirstOfTwoHeldEdits(w, phone, laptop, key, api.ProfileChange{DisplayName: new("second")}))
	})
}

func TestConfirmingAnEditLeavesALaterOneOfItsFieldHeld(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Must(0, confirmTheFirstOfTwoHeldEdits(w, phone, laptop, key, api.ProfileChange{Bio: new("second")}))
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile)[0].ID))
		time.Sleep(time.Minute)
		if bio := Must(w.Peers[0].Profile(w.Ctx, key)).Results[0].Bio; bio != "second" {
			w.T.Errorf("once the second is confirmed too, the bio is %q", bio)
		}
	})
}

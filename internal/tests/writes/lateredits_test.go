package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/source"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// editPastADelete has a laptop import a post's edit, and another post's, while a phone's delete of it is pending.
func editPastADelete(w *World, phoneHasSeenIt bool) (phone *Peer, edit, other api.Receipt) {
	phone = w.Phone()
	laptop := w.LaptopOf(phone)
	at := time.Now().Add(-time.Hour).Truncate(time.Second)
	draft := func(text, id string, edited time.Time) api.Draft {
		return api.Draft{Text: text, Time: at, Payload: source.MarkOf(id, edited).Payload(), Import: "old"}
	}
	post := w.Save(laptop, draft("regret", "1", time.Time{}))
	other = w.Save(laptop, draft("tide", "2", time.Time{}))
	if phoneHasSeenIt {
		w.FindAll(phone, "regret", 1)
	}
	Offline(phone, true)
	Must(phone.Delete(w.Ctx, post.ID, ""))
	edit = w.Save(laptop, draft("regret, edited", "1", time.Now()))
	Must(laptop.Delete(w.Ctx, post.ID, ""))
	time.Sleep(Due)
	w.ExpectShown("regret", edit)
	Offline(phone, false)
	return phone, edit, other
}

func TestAPendingDeleteReachesAnEditThatAnotherDeviceHasImported(t *testing.T) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		phone, _, other := editPastADelete(w, true)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("regret OR tide", other)
	})
}

func TestADeleteThatKnowsOnlyAnIDAsksAboutSuchAnEdit(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone, edit, other := editPastADelete(w, false)
		if held := w.ExpectHeld(phone, api.ByVersion)[0]; held.ID != edit.ID || held.Text != "regret, edited" {
			t.Fatalf("it asks about %+v", held)
		}
		w.ExpectShown("regret", edit)
		Must(phone.Confirm(w.Ctx, edit.ID))
		time.Sleep(Due)
		w.ExpectShown("regret OR tide", other)
	})
}

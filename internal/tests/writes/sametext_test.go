package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnEditToThePresentTextBeatsAnEarlierPendingOne(t *testing.T) {
	bothWays(t, "edited", func(_ *testing.T, w *World, edited bool) {
		phone, text := w.Phone(), "ferry nine"
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: text})
		if edited {
			text = "ferry ten"
			correct(w, laptop, post, text, api.Saved)
		}
		Offline(phone, true)
		correct(w, phone, post, "ferry cancelled", api.Pending)
		correct(w, laptop, post, text, api.Saved)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": text, "cancelled": ""})
	})
}

func TestTheRepeatOfAPendingEditTakesItsPlaceAndIsLater(t *testing.T) {
	InWorld(t, 7, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		Offline(phone, true)
		correct(w, phone, post, "ferry noon", api.Pending)
		correct(w, laptop, post, "ferry ten", api.Saved)
		time.Sleep(Due)
		correct(w, phone, post, "ferry noon", api.Pending)
		if listed := w.Listed(phone); len(listed) != 1 {
			t.Errorf("pending are %q", listed)
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry noon", "ten": ""})
	})
}

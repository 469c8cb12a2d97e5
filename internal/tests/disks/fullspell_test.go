package disks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestRechecksGoOnAfterASpellOfAFullDisk(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		members, phone := slices.Clone(c.Peers), c.Phone()
		c.Tune = c.SetClock
		c.PendAll(phone, Numbered("early", 40), 10*time.Millisecond)
		c.Drain(phone)
		phone.Disk.SetFull(true)
		time.Sleep(20 * time.Second)
		phone.Disk.SetFull(false)

		post := c.Save(phone, api.Draft{Text: "tram"})
		time.Sleep(Due)
		loseUnderTram(c, members, post)
		startAll(c, members)
		time.Sleep(5 * time.Minute)
		c.Expect("tram", post)
	})
}

func TestAPeerOnAFullDiskStopsWithNoError(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		phone.Disk.SetFull(true)
		w.Tune = nil
		w.Add()
		w.Add()
		time.Sleep(time.Minute)
		if err := phone.Shutdown(w.Ctx); err != nil {
			t.Fatal(err)
		}
	})
}

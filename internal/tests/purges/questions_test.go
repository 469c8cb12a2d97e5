package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// askedAbout waits until a peer's purge asks about a post, and nothing else is pending.
func askedAbout(w *World, p *Peer, post string) api.PendingWrite {
	w.T.Helper()
	purge := w.ExpectHeld(p, api.ByPosts)[0]
	if !slices.Contains(purge.Undecided, post) {
		w.T.Fatalf("the purge asks about %v, not about %s", purge.Undecided, post)
	}
	return purge
}

// keep answers that of the posts about which a purge asks, only one is to stay.
func keep(w *World, p *Peer, post api.Receipt) {
	w.T.Helper()
	purge := askedAbout(w, p, post.ID)
	for _, id := range purge.Undecided {
		if id != post.ID {
			Must(p.Delete(w.Ctx, id, ""))
		}
	}
	Must(p.Cancel(w.Ctx, purge.ID))
	w.Drain(p)
}

// The clock is right at the next start, which is later than its wrong reading, so nothing shows that it was fast.
func TestAPurgeByAClockThatWasPutRightTakesNoLaterPost(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		const ahead = 5 * time.Minute
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(laptop, api.Draft{Text: "tide"})
		w.Save(phone, api.Draft{Text: "tide"})
		w.RestartOffline(phone, ahead)
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		time.Sleep(time.Minute)
		later := w.Save(laptop, api.Draft{Text: "tide"})
		time.Sleep(ahead)
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		keep(w, phone, later)
		time.Sleep(Due)
		w.ExpectShown("tide", later)
	})
}

// A stopped virtual machine misses an hour, and its peer then restarts before it is online.
func TestAnOfflinePostObeysAPurgeWhateverItsClockDoes(t *testing.T) {
	for _, clocks := range [][2]time.Duration{{-time.Hour, 0}, {0, -time.Hour}, {time.Hour, 0}, {0, time.Hour}} {
		t.Run(clocks[0].String()+" then "+clocks[1].String(), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				w.RestartOffline(phone, clocks[0])
				w.Pend(phone, api.Draft{Text: "regret"})
				w.Purge(laptop, api.Purge{All: true})
				w.RestartOffline(phone, clocks[1])
				Offline(phone, false)
				w.ExpectHeld(phone, api.ByPurge)
				time.Sleep(Due)
				w.ExpectShown("regret")
			})
		})
	}
}

package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// keep waits until a purge that was ordered offline is held, with a later post still there. The member then cancels
// it and the pending posts, and purges up to that post.
func keep(w *World, p *Peer, post api.Receipt) {
	w.T.Helper()
	var held string
	w.Eventually("the purge is held", func() bool {
		for _, write := range Must(p.Pending(w.Ctx)) {
			if write.Held == api.ByOffline {
				held = write.ID
			}
		}
		return held != ""
	})
	time.Sleep(time.Minute)
	if len(Must(w.Peers[0].Post(w.Ctx, post.ID)).Results) == 0 {
		w.T.Fatal("a held purge has deleted a later post")
	}
	for _, write := range Must(p.Pending(w.Ctx)) {
		if write.Kind == api.PostWrite {
			Must(p.Cancel(w.Ctx, write.ID))
		}
	}
	Must(p.Cancel(w.Ctx, held))
	w.Purge(p, api.Purge{All: true, Until: post.Time})
	w.Drain(p)
}

// confirmPurge confirms the one that is held since it was ordered offline.
func confirmPurge(w *World, p *Peer) {
	w.T.Helper()
	pending := Must(p.Pending(w.Ctx))
	i := slices.IndexFunc(pending, func(write api.PendingWrite) bool { return write.Held == api.ByOffline })
	if i < 0 {
		w.T.Fatalf("no purge is held: %+v", pending)
	}
	Must(p.Confirm(w.Ctx, pending[i].ID))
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
				if time.Sleep(Due); clocks[0] > 0 {
					w.ExpectHeld(phone, api.ByClock)
					time.Sleep(time.Hour)
				}
				w.ExpectHeld(phone, api.ByPurge)
				time.Sleep(Due)
				w.ExpectShown("regret")
			})
		})
	}
}

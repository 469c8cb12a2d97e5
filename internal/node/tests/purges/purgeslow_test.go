package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPurgeEndsOnALinkThatIsTooSlowForASearch(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, _ func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		w.Save(phone, api.Draft{Text: "regret"})
		w.Save(laptop, api.Draft{Text: "regret"})
		link := phone.Host.Link()
		link.Delay = 500 * time.Millisecond
		phone.Host.SetLink(link)
		w.Purge(phone, api.Purge{All: true, Leave: true})
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}

func TestAPurgeInLineGoesOnWhenAnotherIsCancelled(t *testing.T) {
	for cancelled, name := range []string{"the first", "one that waits", "the newest"} {
		t.Run(name, func(t *testing.T) {
			inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, _ func(time.Duration)) {
				phone := addDevice()
				w.Save(phone, api.Draft{Text: "regret"})
				heal := w.Part([]*Peer{phone}, slices.DeleteFunc(slices.Clone(w.Peers), func(p *Peer) bool { return p == phone }))
				var last api.Receipt
				for range 3 {
					last = Must(phone.Publish(w.Ctx, api.Draft{Text: "regret"}))
					Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
				}
				isPost := func(p api.PendingWrite) bool { return p.Kind != api.PurgeWrite }
				purges := slices.DeleteFunc(Must(phone.Pending(w.Ctx)), isPost)
				Must(phone.Cancel(w.Ctx, purges[cancelled].ID))
				heal()
				w.Drain(phone)
				time.Sleep(Due)
				if name == "the newest" {
					w.Expect("regret", last)
				} else {
					w.Expect("regret")
				}
			})
		})
	}
}

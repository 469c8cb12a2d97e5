package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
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

func TestAPurgeInLineDeletesWhatShowsThoughTheFirstCannotEnd(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		phone := w.AddOutsider()
		w.Save(phone, api.Draft{Text: "regret"})
		time.Sleep(time.Minute) // until all seven count as members
		author := Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key))
		for _, p := range w.HoldersOf(shard.Author(author, shard.Posts))[:3] {
			w.Kill(p)
		}
		time.Sleep(5 * time.Minute)
		for range 3 {
			w.Save(phone, api.Draft{Text: "regret"})
			Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
			time.Sleep(2 * Due)
			if left := Must(phone.Search(w.Ctx, api.Request{Query: "regret"})).Results; len(left) > 0 {
				t.Fatalf("%d posts are left", len(left))
			}
		}
		if pending := Must(phone.Pending(w.Ctx)); len(pending) != 3 {
			t.Errorf("%d writes are pending, want the three purges", len(pending))
		}
	})
}

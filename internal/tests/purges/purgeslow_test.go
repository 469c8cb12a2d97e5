package purges_test

import (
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

func TestARequestTakesThePlaceOfAPurgeThatIsHeld(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "regret"})
		Offline(phone, true)
		for range 3 {
			Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		}
		w.ExpectHeld(phone, api.ByOffline)
		Offline(phone, false)
		w.Purge(phone, api.Purge{All: true})
		w.ExpectListed(phone)
		w.ExpectShown("regret")
		w.Save(phone, api.Draft{Text: "afresh"})
	})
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

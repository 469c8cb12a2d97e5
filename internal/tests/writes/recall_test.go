package writes_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// regret is a post that is pending on a phone, and whose delete is pending on a laptop. Both are offline.
type regret struct {
	*World
	phone, laptop *Peer
	post          api.Receipt
	// holders have the author's shard, and none of them the post's word.
	holders []*Peer
}

func newRegret(w *World) (r regret, word string) {
	r = regret{World: w, phone: w.Phone()}
	r.laptop = w.LaptopOf(r.phone)
	r.holders = w.HoldersOf(shard.Author(Must(posting.ParseKey(Must(r.phone.Identities(w.Ctx))[0].Key)), shard.Posts))
	for word = "regret"; slices.ContainsFunc(w.HoldersOf(shard.Word(word).Shard), r.holds); {
		word += "s"
	}
	Offline(r.phone, true)
	Offline(r.laptop, true)
	r.post = w.Pend(r.phone, api.Draft{Text: word})
	Must(r.laptop.Delete(w.Ctx, r.post.ID, ""))
	return r, word
}

func (r regret) holds(p *Peer) bool { return slices.Contains(r.holders, p) }

// cutOffHolders leaves the rest whole, so that their answers for the word have no flag.
func (r regret) cutOffHolders() (heal func()) {
	sides := map[bool][]netip.AddrPort{}
	for _, p := range r.Peers {
		sides[r.holds(p)] = append(sides[r.holds(p)], p.Host.Addr())
	}
	return r.Net.Cut(sides[true], sides[false])
}

func TestADeleteIsNotSavedWhileItsPostCanStillShow(t *testing.T) {
	Long(t)
	InWorld(t, 36, 10, func(t *testing.T, w *World) {
		r, word := newRegret(w)
		Offline(r.laptop, false)
		time.Sleep(3 * Due)
		state := Must(r.laptop.Delete(w.Ctx, r.post.ID, ""))
		w.Kill(r.laptop)

		heal := r.cutOffHolders()
		Offline(r.phone, false)
		w.Eventually("it is held", func() bool { return Must(r.phone.Receipt(w.Ctx, r.post.ID)).Held == api.ByFlag })
		Must(r.phone.Confirm(w.Ctx, r.post.ID))
		w.Drain(r.phone)
		if answer := Must(r.phone.Search(w.Ctx, api.Request{Query: word})); answer.Partial {
			t.Fatal("the word's answer is flagged, so the cut is not the one that was meant")
		} else if state == api.Saved && len(answer.Results) > 0 {
			t.Fatal("the post shows, though its delete was saved")
		}

		w.Start(r.laptop)
		w.Drain(r.laptop)
		time.Sleep(Due)
		if answer := Must(r.phone.Search(w.Ctx, api.Request{Query: word})); len(answer.Results) > 0 {
			t.Fatal("the post shows, though its delete has left the outbox")
		}
		heal()
		time.Sleep(time.Minute)
		w.Expect(word)
	})
}

func TestADeleteBeyondACutWaitsForItsPost(t *testing.T) {
	Long(t)
	InWorld(t, 36, 10, func(t *testing.T, w *World) {
		r, word := newRegret(w)
		Offline(r.phone, false)
		w.Drain(r.phone)
		time.Sleep(Due)

		heal := r.cutOffHolders()
		Offline(r.laptop, false)
		time.Sleep(3 * time.Minute)
		if state := Must(r.laptop.Delete(w.Ctx, r.post.ID, "")); state != api.Pending {
			t.Fatalf("a delete that cannot know its post's words is %s", state)
		}
		heal()
		w.Drain(r.laptop)
		time.Sleep(time.Minute)
		w.Expect(word)
	})
}

func TestADeleteDoesNotWaitForAPostThatItsPeerHasCancelled(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(phone.Cancel(w.Ctx, post.ID))
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Offline(phone, false)
		w.Drain(phone)
		if state, err := phone.Delete(w.Ctx, post.ID, ""); state != api.Saved {
			t.Fatalf("the delete is %q: %v", state, err)
		}
	})
}

package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// regret is a post that is pending on a phone, and whose delete is pending on a laptop. Both are offline.
type regret struct {
	*world
	phone, laptop *peer
	post          api.Receipt
	// holders have the author's shard, and none of them the post's word.
	holders []*peer
}

// holdersOf returns a shard's replicas and standbys.
func (w *world) holdersOf(s shard.Shard) (holders []*peer) {
	for at := s.Position(); len(holders) < overlay.RoutePeers; at += 1 << 48 {
		replicas, _ := w.peers[0].Serving(at)
		for _, p := range w.peers {
			if !slices.Contains(holders, p) && slices.ContainsFunc(replicas, func(id peerid.ID) bool { return id.String() == p.id }) {
				holders = append(holders, p)
			}
		}
	}
	return holders
}

func newRegret(w *world) (r regret, word string) {
	r = regret{world: w, phone: w.phone()}
	r.laptop = w.laptopOf(r.phone)
	r.holders = w.holdersOf(shard.Author(must(posting.ParseKey(must(r.phone.Identities(w.ctx))[0].Key)), shard.Posts))
	for word = "regret"; slices.ContainsFunc(w.holdersOf(shard.Word(word).Shard), r.holds); {
		word += "s"
	}
	offline(r.phone, true)
	offline(r.laptop, true)
	r.post = w.pend(r.phone, api.Draft{Text: word})
	must(r.laptop.Delete(w.ctx, r.post.ID, ""))
	return r, word
}

func (r regret) holds(p *peer) bool { return slices.Contains(r.holders, p) }

// cutOffHolders leaves the rest whole, so that their answers for the word have no flag.
func (r regret) cutOffHolders() (heal func()) {
	sides := map[bool][]netip.AddrPort{}
	for _, p := range r.peers {
		sides[r.holds(p)] = append(sides[r.holds(p)], p.host.Addr())
	}
	return r.net.Cut(sides[true], sides[false])
}

func TestADeleteIsNotSavedWhileItsPostCanStillShow(t *testing.T) {
	inWorld(t, 36, 10, func(t *testing.T, w *world) {
		r, word := newRegret(w)
		offline(r.laptop, false)
		time.Sleep(3 * due)
		state := must(r.laptop.Delete(w.ctx, r.post.ID, ""))
		w.kill(r.laptop)

		heal := r.cutOffHolders()
		offline(r.phone, false)
		w.drain(r.phone)
		if answer := must(r.phone.Search(w.ctx, api.Request{Query: word})); answer.Partial {
			t.Fatal("the word's answer is flagged, so the cut is not the one that was meant")
		} else if state == api.Saved && len(answer.Results) > 0 {
			t.Fatal("the post shows, though its delete was saved")
		}

		w.start(r.laptop)
		w.drain(r.laptop)
		time.Sleep(due)
		if answer := must(r.phone.Search(w.ctx, api.Request{Query: word})); len(answer.Results) > 0 {
			t.Fatal("the post shows, though its delete has left the outbox")
		}
		heal()
		time.Sleep(time.Minute)
		w.expect(word)
	})
}

func TestADeleteBeyondACutWaitsForItsPost(t *testing.T) {
	inWorld(t, 36, 10, func(t *testing.T, w *world) {
		r, word := newRegret(w)
		offline(r.phone, false)
		w.drain(r.phone)
		time.Sleep(due)

		heal := r.cutOffHolders()
		offline(r.laptop, false)
		time.Sleep(3 * time.Minute)
		if state := must(r.laptop.Delete(w.ctx, r.post.ID, "")); state != api.Pending {
			t.Fatalf("a delete that cannot know its post's words is %s", state)
		}
		heal()
		w.drain(r.laptop)
		time.Sleep(time.Minute)
		w.expect(word)
	})
}

func TestADeleteDoesNotWaitForAPostThatItsPeerHasCancelled(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		must(phone.Cancel(w.ctx, post.ID))
		must(phone.Delete(w.ctx, post.ID, ""))
		offline(phone, false)
		w.drain(phone)
		if state, err := phone.Delete(w.ctx, post.ID, ""); state != api.Saved {
			t.Fatalf("the delete is %q: %v", state, err)
		}
	})
}

package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// postBehindACut has a phone return while a cut hides every holder of a purge's cutoff. The set that re-forms knows of no purge.
// It reports whether the post from before the purge showed during the cut, and whether it does a minute after.
func (w *world) postBehindACut(purge func(laptop *peer)) (gotPast, stays bool) {
	const holders = 7
	members := slices.Clone(w.peers)
	phone := w.phone()
	laptop := w.laptopOf(phone)
	home := shard.Author(must(posting.ParseKey(must(phone.Identities(w.ctx))[0].Key)), shard.Posts).Home
	slices.SortFunc(members, func(a, b *peer) int { return cmp.Compare(a.placeFrom(home), b.placeFrom(home)) })
	time.Sleep(time.Minute)
	offline(phone, true)
	first := w.pend(phone, api.Draft{Text: "regret"})
	time.Sleep(time.Second)
	purge(laptop)
	later := w.pend(phone, api.Draft{Text: "regret nothing", Time: first.Time})

	heal := w.part(members[:holders], slices.Concat(members[holders:], []*peer{phone, laptop}))
	offline(phone, false)
	time.Sleep(2 * time.Minute)
	gotPast = must(phone.Receipt(w.ctx, first.ID)).State == api.Saved
	heal()
	time.Sleep(time.Minute)
	found := must(laptop.Search(w.ctx, api.Request{Query: "regret"})).Results
	shows := func(post api.Receipt) bool {
		return slices.ContainsFunc(found, func(p api.Post) bool { return p.ID == post.ID })
	}
	if !shows(later) {
		w.t.Error("a post from after the purge is gone")
	}
	return gotPast, shows(first)
}

func TestAPostThatGetsPastAPurgeInACutIsDeletedAfterIt(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		if _, stays := w.postBehindACut(func(laptop *peer) { w.purge(laptop, api.Purge{All: true}) }); stays {
			t.Error("a post that was pending at a saved purge is found")
		}
	})
}

func TestAPostThatGetsPastACancelledPurgeStays(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		if gotPast, stays := w.postBehindACut(w.cancelPurgeAfterItsCutoff); gotPast && !stays {
			t.Error("a cancelled purge has deleted a saved post")
		}
	})
}

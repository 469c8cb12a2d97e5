package node_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// The set that re-forms without the cutoff's holders knows of no purge, and writes must resume there.
func TestKnownBugAPendingPostGetsPastAPurgeWhileACutHidesItsCutoff(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		const holders = 7
		members := slices.Clone(w.peers)
		phone := w.phone()
		laptop := w.laptopOf(phone)
		home := shard.Author(must(posting.ParseKey(must(phone.Identities(w.ctx))[0].Key)), shard.Posts).Home
		slices.SortFunc(members, func(a, b *peer) int { return cmp.Compare(a.placeFrom(home), b.placeFrom(home)) })
		time.Sleep(time.Minute)
		offline(phone, true)
		w.pend(phone, api.Draft{Text: "regret"})
		time.Sleep(time.Second)
		w.purge(laptop, api.Purge{All: true})

		heal := w.part(members[:holders], slices.Concat(members[holders:], []*peer{phone, laptop}))
		offline(phone, false)
		time.Sleep(2 * time.Minute)
		heal()
		time.Sleep(time.Minute)
		knownbug.Sometimes(t, func() error {
			if len(must(laptop.Search(w.ctx, api.Request{Query: "regret"})).Results) > 0 {
				return errors.New("a post that was pending at a saved purge is found")
			}
			return nil
		})
	})
}

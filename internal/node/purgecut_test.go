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

// cutoffHolders counts a shard's replicas and standbys.
const cutoffHolders = 7

func sortFromHomeOf(author posting.Key, members []*peer) {
	home := shard.Author(author, shard.Posts).Home
	slices.SortFunc(members, func(a, b *peer) int { return cmp.Compare(a.placeFrom(home), b.placeFrom(home)) })
}

// postBehindACut has a phone return while a cut hides every holder of a purge's cutoff. The set that re-forms knows of no purge.
// It reports whether the post from before the purge showed during the cut, and whether it does a minute after. as gives the author on a device.
func (w *world) postBehindACut(as func(*peer) api.Peer, purge func(laptop *peer)) (gotPast, stays bool) {
	members := slices.Clone(w.peers)
	phone := w.phone()
	laptop := w.laptopOf(phone)
	sortFromHomeOf(must(posting.ParseKey(must(as(phone).Identities(w.ctx))[0].Key)), members)
	time.Sleep(time.Minute)
	offline(phone, true)
	first := w.pend(as(phone), api.Draft{Text: "regret"})
	time.Sleep(time.Second)
	purge(laptop)
	later := w.pend(as(phone), api.Draft{Text: "regret nothing", Time: first.Time})

	heal := w.part(members[:cutoffHolders], slices.Concat(members[cutoffHolders:], []*peer{phone, laptop}))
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

func ownIdentity(p *peer) api.Peer { return p }

func TestAPostThatGetsPastAPurgeInACutIsDeletedAfterIt(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		gotPast, stays := w.postBehindACut(ownIdentity, func(laptop *peer) { w.purge(laptop, api.Purge{All: true}) })
		if stays {
			t.Error("a post that was pending at a saved purge is found")
		}
		knownbug.Sometimes(t, func() error {
			if gotPast {
				return errors.New("it was saved during the cut")
			}
			return nil
		})
	})
}

func TestAPostThatGetsPastACancelledPurgeStays(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		if gotPast, stays := w.postBehindACut(ownIdentity, w.cancelPurgeAfterItsCutoff); gotPast && !stays {
			t.Error("a cancelled purge has deleted a saved post")
		}
	})
}

// Its peer could not delete it afterwards.
func TestAnAppsPostDoesNotGetPastAPurgeInACut(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		gotPast, stays := w.postBehindACut(app, func(laptop *peer) { w.purge(app(laptop), api.Purge{All: true}) })
		if gotPast || stays {
			t.Errorf("a post that was pending at a saved purge: saved during the cut %v, found after it %v", gotPast, stays)
		}
	})
}

// cutOffAppsHolders returns a phone, and what leaves it on the side of a cut where an app's shard is in doubt.
func (w *world) cutOffAppsHolders() (phone *peer, cut func()) {
	members := slices.Clone(w.peers)
	sortFromHomeOf(posting.Key(appKey), members)
	phone = w.phone()
	time.Sleep(time.Minute)
	return phone, func() {
		w.part(members[:cutoffHolders], append(members[cutoffHolders:], phone))
		offline(phone, false)
		time.Sleep(2 * time.Minute)
		if !must(phone.Search(w.ctx, api.Request{Query: "from:" + posting.Key(appKey).String()})).Partial {
			w.t.Fatal("the shard is not in doubt")
		}
	}
}

func TestAnAppPostsWhileItsShardIsInDoubt(t *testing.T) {
	inWorld(t, 30, 100, func(_ *testing.T, w *world) {
		phone, cut := w.cutOffAppsHolders()
		cut()
		must(app(phone).Publish(w.ctx, api.Draft{Text: "storm"}))
		w.drain(phone)
	})
}

// The phone cannot know that there was no purge.
func TestKnownBugAnAppsPendingPostWaitsWhileItsShardIsInDoubt(t *testing.T) {
	inWorld(t, 30, 100, func(t *testing.T, w *world) {
		phone, cut := w.cutOffAppsHolders()
		offline(phone, true)
		w.pend(app(phone), api.Draft{Text: "storm"})
		cut()
		knownbug.Always(t, func() error {
			if len(must(phone.Pending(w.ctx))) > 0 {
				return errors.New("a post is pending two minutes after its shard's replicas were lost")
			}
			return nil
		})
	})
}

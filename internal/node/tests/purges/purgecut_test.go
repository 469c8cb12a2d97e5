package purges_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// cutoffHolders counts a shard's replicas and standbys.
const cutoffHolders = 7

func sortFromHomeOf(author posting.Key, members []*Peer) {
	home := shard.Author(author, shard.Posts).Home
	slices.SortFunc(members, func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(home), b.PlaceFrom(home)) })
}

// postBehindACut has a phone return while a cut hides every holder of a purge's cutoff. The set that re-forms knows of no purge.
// It reports whether the post from before the purge showed during the cut, and whether it does a minute after. as gives the author on a device.
func postBehindACut(w *World, as func(*Peer) api.Peer, purge func(laptop *Peer)) (gotPast, stays bool) {
	members := slices.Clone(w.Peers)
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	sortFromHomeOf(Must(posting.ParseKey(Must(as(phone).Identities(w.Ctx))[0].Key)), members)
	time.Sleep(time.Minute)
	Offline(phone, true)
	first := w.Pend(as(phone), api.Draft{Text: "regret"})
	time.Sleep(time.Second)
	purge(laptop)
	later := w.Pend(as(phone), api.Draft{Text: "regret nothing", Time: first.Time})

	heal := w.Part(members[:cutoffHolders], slices.Concat(members[cutoffHolders:], []*Peer{phone, laptop}))
	Offline(phone, false)
	time.Sleep(2 * time.Minute)
	gotPast = Must(phone.Receipt(w.Ctx, first.ID)).State == api.Saved
	heal()
	time.Sleep(time.Minute)
	found := Must(laptop.Search(w.Ctx, api.Request{Query: "regret"})).Results
	shows := func(post api.Receipt) bool {
		return slices.ContainsFunc(found, func(p api.Post) bool { return p.ID == post.ID })
	}
	if !shows(later) {
		w.T.Error("a post from after the purge is gone")
	}
	return gotPast, shows(first)
}

func ownIdentity(p *Peer) api.Peer { return p }

func TestAPostThatGetsPastAPurgeInACutIsDeletedAfterIt(t *testing.T) {
	Long(t)
	InWorld(t, 30, 100, func(t *testing.T, w *World) {
		gotPast, stays := postBehindACut(w, ownIdentity, func(laptop *Peer) { w.Purge(laptop, api.Purge{All: true}) })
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
	Long(t)
	InWorld(t, 30, 100, func(t *testing.T, w *World) {
		cancel := func(p *Peer) { cancelPurgeAfterItsCutoff(w, p) }
		if gotPast, stays := postBehindACut(w, ownIdentity, cancel); gotPast && !stays {
			t.Error("a cancelled purge has deleted a saved post")
		}
	})
}

// Its peer could not delete it afterwards.
func TestAnAppsPostDoesNotGetPastAPurgeInACut(t *testing.T) {
	Long(t)
	InWorld(t, 30, 100, func(t *testing.T, w *World) {
		gotPast, stays := postBehindACut(w, App, func(laptop *Peer) { w.Purge(App(laptop), api.Purge{All: true}) })
		if gotPast || stays {
			t.Errorf("a post that was pending at a saved purge: saved during the cut %v, found after it %v", gotPast, stays)
		}
	})
}

// cutOffAppsHolders returns a phone, and what leaves it on the side of a cut where an app's shard is in doubt.
func cutOffAppsHolders(w *World) (phone *Peer, cut func()) {
	members := slices.Clone(w.Peers)
	sortFromHomeOf(posting.Key(AppKey), members)
	phone = w.Phone()
	time.Sleep(time.Minute)
	return phone, func() {
		w.Part(members[:cutoffHolders], append(members[cutoffHolders:], phone))
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		if !Must(phone.Search(w.Ctx, api.Request{Query: "from:" + posting.Key(AppKey).String()})).Partial {
			w.T.Fatal("the shard is not in doubt")
		}
	}
}

func TestAnAppPostsWhileItsShardIsInDoubt(t *testing.T) {
	Long(t)
	InWorld(t, 30, 100, func(_ *testing.T, w *World) {
		phone, cut := cutOffAppsHolders(w)
		cut()
		Must(App(phone).Publish(w.Ctx, api.Draft{Text: "storm"}))
		w.Drain(phone)
	})
}

// The phone cannot know that there was no purge.
func TestKnownBugAnAppsPendingPostWaitsWhileItsShardIsInDoubt(t *testing.T) {
	Long(t)
	InWorld(t, 30, 100, func(t *testing.T, w *World) {
		phone, cut := cutOffAppsHolders(w)
		Offline(phone, true)
		w.Pend(App(phone), api.Draft{Text: "storm"})
		cut()
		knownbug.Always(t, func() error {
			if len(Must(phone.Pending(w.Ctx))) > 0 {
				return errors.New("a post is pending two minutes after its shard's replicas were lost")
			}
			return nil
		})
	})
}

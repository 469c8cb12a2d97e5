package purges_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// cutoffHolders counts a shard's replicas and standbys.
const cutoffHolders = 7

func sortFromHomeOf(author posting.Key, members []*Peer) {
	home := shard.Author(author, shard.Posts).Home
	slices.SortFunc(members, func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(home), b.PlaceFrom(home)) })
}

// postBehindACut has a phone return while a cut hides every holder of a purge's cutoff. The set that re-forms knows of
// no purge. The post from before that must wait, and be held once the cut is over. as gives the author on a device.
func postBehindACut(w *World, as func(*Peer) api.Peer, purge func(laptop *Peer)) {
	members := slices.Clone(w.Peers)
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	sortFromHomeOf(Must(posting.ParseKey(Must(as(phone).Identities(w.Ctx))[0].Key)), members)
	time.Sleep(time.Minute)
	Offline(phone, true)
	first := w.Pend(as(phone), api.Draft{Text: "regret"})
	time.Sleep(time.Second)
	purge(laptop)
	later := w.Pend(as(phone), api.Draft{Text: "regret nothing"})
	w.Pend(as(phone), api.Draft{Text: "regret, backdated", Time: first.Time}) // if it were saved, the purge would take it

	hidden := append([]*Peer{laptop}, members[:cutoffHolders]...) // the laptop would put its cutoff back
	heal := w.Part(hidden, append(members[cutoffHolders:], phone))
	Offline(phone, false)
	time.Sleep(2 * time.Minute)
	if receipt := Must(phone.Receipt(w.Ctx, first.ID)); receipt.Held != api.ByFlag {
		w.T.Errorf("during the cut the post is %+v", receipt)
	}
	heal()
	time.Sleep(time.Minute)
	w.ExpectHeld(phone, api.ByPurge, api.ByPurge)
	w.ExpectShown("regret", later)
}

func ownIdentity(p *Peer) api.Peer { return p }

func TestNoPostGetsPastAPurgeInACut(t *testing.T) {
	Long(t)
	for name, as := range map[string]func(*Peer) api.Peer{"a local identity": ownIdentity, "an app": App} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 30, 100, func(_ *testing.T, w *World) {
				postBehindACut(w, as, func(laptop *Peer) { w.Purge(as(laptop), api.Purge{All: true}) })
			})
		})
	}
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
func TestKnownBugAPostThatWasAwayWaitsWhileItsShardIsInDoubt(t *testing.T) {
	Long(t)
	InWorld(t, 30, 100, func(t *testing.T, w *World) {
		phone, cut := cutOffAppsHolders(w)
		Offline(phone, true)
		w.Pend(App(phone), api.Draft{Text: "storm"})
		time.Sleep(api.PurgeSettles)
		cut()
		knownbug.Always(t, func() error {
			if waiting := Must(phone.Pending(w.Ctx)); len(waiting) > 0 && waiting[0].Held == api.ByFlag {
				Must(phone.Confirm(w.Ctx, waiting[0].ID))
				return errors.New("a post needs its member's word two minutes after its shard's replicas were lost")
			}
			return nil
		})
		w.Drain(phone)
	})
}

// The phone is offline from before the copy is made, and its side of the cut hears nothing of that.
// It would have to wait just as long if there were no copy.
func TestNoPostGetsPastThePurgeOfItsFoldersCopyInACut(t *testing.T) {
	Long(t)
	InWorld(t, 20, 100, func(t *testing.T, w *World) {
		members := slices.Clone(w.Peers)
		phone, copied := w.Phone(), w.Phone()
		w.Save(phone, api.Draft{Text: "calm"})
		sortFromHomeOf(Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key)), members)
		time.Sleep(time.Minute)
		Offline(phone, true)
		w.Kill(copied)
		copied.Disk = phone.Disk.Snapshot()
		w.BackUp(copied)()
		w.Pend(phone, api.Draft{Text: "regret"})
		time.Sleep(Due)
		w.Purge(copied, api.Purge{All: true})
		w.Kill(copied)
		w.Part(members[:cutoffHolders], append(members[cutoffHolders:], phone))
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		if waiting := Must(phone.Pending(w.Ctx)); len(waiting) == 0 {
			t.Error("a post from before a purge is saved after it")
		}
	})
}

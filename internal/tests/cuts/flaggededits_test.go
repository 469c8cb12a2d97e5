package cuts_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func finds(w *World, reader *Peer, name string) bool {
	return len(Must(reader.People(w.Ctx, api.Request{Query: name})).Results) > 0
}

func TestAProfileIsSavedAfterHalfAreRetired(t *testing.T) {
	InWorld(t, 8, 100, func(_ *testing.T, w *World) {
		author := w.Peers[0]
		key := Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		w.Retire(crash(w, 4), w.Peers[4:])
		time.Sleep(2 * time.Minute)
		Must(author.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		w.ExpectProfile(key, "heron//wades/")
		w.ExpectListed(author)
	})
}

func TestARenameIsSavedWhileItsAuthorsRangeIsInDoubt(t *testing.T) {
	InWorld(t, 16, 1000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		key := Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		home := shard.Author(Must(posting.ParseKey(key)), shard.People).Home
		lost := slices.DeleteFunc(slices.Clone(w.Peers[1:]), func(p *Peer) bool {
			_, serving := p.Serving(home)
			return !serving
		})[:3]
		w.Drain(author)
		for _, p := range lost {
			w.Kill(p)
		}
		Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		w.Drain(author)
		time.Sleep(Due)
		if !Must(author.Profile(w.Ctx, key)).Partial {
			t.Fatal("the author's range is not in doubt")
		}
		if reader := w.AnyUp(); finds(w, reader, "heron") || !finds(w, reader, "egret") {
			t.Error("the old name is found, or the new one is not")
		}
	})
}

// afterALostRename has the author's shard lose a laptop's rename from heron to stork, and say that it may lack records.
// The laptop is switched off, and a phone has its identity.
func afterALostRename(t *testing.T, knowsHeron bool, then func(c *Calendar, laptop, phone *Peer)) {
	InWorld(t, 0, 100, func(_ *testing.T, w *World) {
		c := &Calendar{World: w}
		var flagged atomic.Pointer[shard.Shard]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			answer, err := next()
			write, _ := request.(wire.Request[wire.Write])
			if reply, is := answer.(wire.Reply[wire.Written]); is && flagged.Load() != nil {
				reply.Body.Partial = write.Body.Shard == *flagged.Load()
				return reply, err
			}
			return answer, err
		})
		var stores []store.Store
		tune := w.Tune
		w.Tune = func(cfg *node.Config) { tune(cfg); c.SetClock(cfg); stores = append(stores, cfg.Store) }
		w.Grow(6)
		laptop := w.Phone()
		phone := w.LaptopOf(laptop)
		key := Must(posting.ParseKey(Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key))
		if knowsHeron {
			Must(phone.Profile(w.Ctx, key.String()))
		}
		Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		time.Sleep(10 * time.Minute) // or a holder's duty may write the rename again
		w.Kill(laptop)
		home := shard.Author(key, shard.People)
		at := shard.KeyAt(home.Home, posting.ID(key))
		for _, st := range stores[:6] {
			Must(0, st.Update(func(tx store.Writer) error { return tx.Delete(store.Postings, at[:]) }))
		}
		flagged.Store(&home)
		then(c, laptop, phone)
	})
}

// renameAfterALoss reports whether stork is still found some time after the phone has renamed it to egret.
func renameAfterALoss(t *testing.T, knowsHeron bool, later time.Duration) (isFound bool) {
	afterALostRename(t, knowsHeron, func(c *Calendar, _, phone *Peer) {
		Must(phone.SetProfile(c.Ctx, api.ProfileDraft{Username: "egret"}))
		c.Drain(phone)
		if time.Sleep(Due); later > 0 {
			c.RunFor(later)
			time.Sleep(3 * time.Minute)
		}
		isFound = finds(c.World, c.Phone(), "stork")
	})
	return isFound
}

func TestARenameClearsANameThatOnlyTheShardsOfAnEarlierOneKnowOf(t *testing.T) {
	if renameAfterALoss(t, true, 0) {
		t.Error("the name that the author's shard has lost is still found")
	}
}

func TestANameThatItsAuthorsShardHasLostIsClearedWithinADay(t *testing.T) {
	if renameAfterALoss(t, false, 24*time.Hour) {
		t.Error("the name that the author's shard has lost is still found")
	}
}

func TestKnownBugANameThatItsAuthorsShardHasLostIsFoundForADay(t *testing.T) {
	knownbug.Always(t, func() error {
		if renameAfterALoss(t, false, 0) {
			return errors.New("a former name finds an old profile")
		}
		return nil
	})
}

func TestAnOfflineRenameUnderAFlagBeatsAnEarlierOneThatTurnsUp(t *testing.T) {
	afterALostRename(t, false, func(c *Calendar, laptop, phone *Peer) {
		key := Must(phone.Identities(c.Ctx))[0].Key
		Offline(phone, true)
		c.Restart(phone) // so that it lacks the network's time
		Must(phone.SetProfile(c.Ctx, api.ProfileDraft{Username: "egret"}))
		Offline(phone, false)
		c.Drain(phone)
		c.ExpectProfile(key, "egret///")
		c.Start(laptop) // whose recheck puts its version back
		c.RunFor(24 * time.Hour)
		time.Sleep(3 * time.Minute)
		c.ExpectProfile(key, "egret///")
	})
}

package searches_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestALaterAdditionOutlivesAnotherDevicesPendingRemoval(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		for label, set := range map[string]func(api.Peer, bool) api.State{
			api.FollowsLabel:  func(p api.Peer, on bool) api.State { return Must(p.SetFollowed(w.Ctx, "", pest(0), on)).State },
			api.MuteListLabel: func(p api.Peer, on bool) api.State { return publishAs(w, p, on, 0) },
		} {
			for _, isApp := range []bool{false, true} {
				device := w.Phone()
				var phone, laptop api.Peer = device, w.LaptopOf(device)
				if isApp {
					phone, laptop = App(device), App(w.Phone())
				}
				set(laptop, true)
				time.Sleep(Due)
				cutOff.Store(device)
				removal := set(phone, false)
				cutOff.Store(nil)
				addition := set(laptop, true)
				Offline(device, false)
				w.Drain(device)
				time.Sleep(Due)
				records := Must(api.ReadSet(w.Ctx, w.Peers[1].Search, Must(laptop.Identities(w.Ctx))[0].Key, label, 10))
				if removal != api.Pending || addition != api.Saved || len(records) != 1 {
					t.Errorf("%s, app %t: %s, then %s, leaves %d records", label, isApp, removal, addition, len(records))
				}
			}
		}
	})
}

func TestAPublishingRenewsOnlyWhatHasBeenMutedSinceTheLast(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		const count = 2*keyset.PackSize + 1
		var want []string
		// The second round gives every key an entry, and its repeats go on from where the rate stops them.
		for round, posts := range []int{3, count} {
			mutePests(w, phone, count)
			NextPeriod()
			for try := 0; ; try++ {
				if _, err := phone.PublishMutes(w.Ctx, "", true); err == nil {
					break
				} else if !errors.As(err, new(*api.RateLimitError)) || try == posts {
					t.Fatal(err)
				}
				NextPeriod()
			}
			want = append(want, pests(0, count-round)...) // the packs stay, and the one entry is replaced
			expectPublic(w, phone, slices.Sorted(slices.Values(want))...)
		}
		before := recordsOf(w, phone)
		NextPeriod()
		Must(phone.PublishMutes(w.Ctx, "", true))
		if after := recordsOf(w, phone); len(after) != len(before) || after[0].ID != before[0].ID {
			t.Error("a publishing with no new mute has written")
		}
	})
}

// The app's peer has no secret, and so can neither make a removal nor read one.
func TestKnownBugAnAppsUnfollowLosesToAnEarlierPendingFollow(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff, phone, laptop := cutOffAtTheGate(w), w.Phone(), App(w.Phone())
		cutOff.Store(phone)
		Must(App(phone).SetFollowed(w.Ctx, "", pest(0), true))
		cutOff.Store(nil)
		time.Sleep(time.Minute)
		unfollow := Must(laptop.SetFollowed(w.Ctx, "", pest(0), false))
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			if unfollow.State == api.Saved && len(Must(laptop.Follows(w.Ctx, "")).Keys) > 0 {
				return errors.New("the key is followed")
			}
			return nil
		})
	})
}

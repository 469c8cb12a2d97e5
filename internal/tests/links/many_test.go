package links_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func withinTwoHours(t *testing.T, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	for ; !holds(); time.Sleep(time.Second) {
		if time.Since(began) > 2*time.Hour {
			t.Fatal("never came to pass:", what)
		}
	}
	t.Logf("%s after %v", what, time.Since(began).Round(time.Second))
}

// accountsFor reports whether a stream is current, shows only these posts, and has said that it skipped the rest.
func accountsFor(s *Stream, posts []api.Receipt) bool {
	s.Mu.Lock()
	defer s.Mu.Unlock()
	shown := 0
	for _, post := range posts {
		at := Must(posting.ParseID(post.ID)).Time()
		covers := func(skip api.Event) bool { return !skip.OnlyLate && !at.Before(skip.Since) && at.Before(skip.Until) }
		if slices.Contains(s.Shown, post.ID) {
			shown++
		} else if !slices.ContainsFunc(s.Skips, covers) {
			return false
		}
	}
	return shown == len(s.Shown) && len(s.Said) > 0 && s.Said[len(s.Said)-1] == "current"
}

func TestManyPostsAreCaughtUpWithExportedAndLeftOnAPoorLink(t *testing.T) {
	manyPosts := Size(30, 500)
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		key := Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
		s := w.Watch(phone, "storm")
		withinTenMinutes(t, "it has opened", func() bool { return accountsFor(s, nil) })
		heal := w.Part([]*Peer{phone}, w.Peers[:8])
		posts := saveLongestPosts(w, manyPosts)
		time.Sleep(time.Minute)
		heal()
		withinTwoHours(t, "the stream has caught up", func() bool { return accountsFor(s, posts) })
		if n, err := api.Export(w.Ctx, phone, "", io.Discard); n != manyPosts+3 || err != nil {
			t.Errorf("it exported %d posts: %v", n, err)
		}
		w.Eventually("the edit is taken", func() bool { // see TestKnownBugANewDeviceOnAFarLinkRefusesAnEdit
			_, err := phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("at sea")})
			return err == nil
		})
		w.Drain(phone)
		w.ExpectProfile(key, "ana//at sea/")
		request := api.Purge{All: true, Leave: true}
		withinTwoHours(t, "the purge is saved", func() bool {
			receipt := Must(phone.DeletePosts(w.Ctx, request))
			request.Until = receipt.Until
			return receipt.State == api.Saved
		})
		Must(phone.RemoveProfile(w.Ctx, ""))
		w.Eventually("it has left", func() bool { return phone.RemoveIdentity(w.Ctx, api.DefaultIdentity) == nil })
		withinTwoHours(t, "the stream has reported the deletes", func() bool { return accountsFor(s, nil) })
		time.Sleep(Due)
		if left := w.FindAll(w.Peers[1], "storm", api.DefaultLimit); len(left) > 0 {
			t.Errorf("%d posts are left", len(left))
		}
		if left := Must(w.Peers[1].Profile(w.Ctx, key)).Results; len(left) > 0 {
			t.Errorf("the profile is left: %+v", left)
		}
	})
}

func TestALongListOfMutesIsPublishedAndWithdrawnOnAPoorLink(t *testing.T) {
	keys := Size(640, api.MaxListedMutes)
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		key := Must(phone.Identities(w.Ctx))[0].Key
		Must(phone.CreateIdentity(w.Ctx, "reader", ""))
		for i := range keys {
			Must(0, phone.SetMuted(w.Ctx, fmt.Sprintf("%064x", i+1), true))
		}
		for _, want := range []int{keys, 0, keys} {
			Must(phone.PublishMutes(w.Ctx, "", want > 0))
			withinTwoHours(t, "its writes are saved", func() bool { return len(Must(phone.Pending(w.Ctx))) == 0 })
			time.Sleep(Due)
			if list, err := phone.FollowMutes(w.Ctx, "reader", key, true); len(list.Keys) != want {
				t.Errorf("a follower gets %d keys, want %d: %v", len(list.Keys), want, err)
			}
		}
	})
}

// Each repeat without the reply's until is another purge.
func TestPurgesEndThoughEachPollOrdersAnother(t *testing.T) {
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		saveLongestPosts(w, 30)
		first := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		isFirst := func(write api.PendingWrite) bool {
			return write.Kind == api.PurgeWrite && write.Time.Equal(first.Until)
		}
		var polls []api.PurgeReceipt
		withinTenMinutes(t, "the first has ended", func() bool {
			polls = append(polls, Must(phone.DeletePosts(w.Ctx, api.Purge{All: true})))
			return !slices.ContainsFunc(Must(phone.Pending(w.Ctx)), isFirst)
		})
		Must(phone.Publish(w.Ctx, api.Draft{Text: "storm"}))
		polls = append(polls, Must(phone.DeletePosts(w.Ctx, api.Purge{All: true})))
		withinTenMinutes(t, "all have ended", func() bool { return len(Must(phone.Pending(w.Ctx))) == 0 })
		for _, poll := range polls {
			if state := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true, Until: poll.Until})).State; state != api.Saved {
				t.Fatalf("one is %q", state)
			}
		}
		time.Sleep(Due)
		w.Expect("storm")
	})
}

func TestAPurgeEndsAfterManyDeletesOnAPoorLink(t *testing.T) {
	for name, before := range map[string]func(*World){
		"tombstones": func(w *World) {
			w.PublishAround(w.Peers[1:], Size(520, 4000), 20*time.Millisecond, func(i int) api.Draft {
				return api.Draft{Text: "storm" + MarksFor(i)}
			})
			w.Purge(w.Peers[0], api.Purge{All: true})
		},
		"cutoffs": func(w *World) {
			for range Size(100, 400) {
				w.Purge(w.Peers[0], api.Purge{All: true})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
				before(w)
				Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
				withinTenMinutes(t, "it has ended", func() bool { return len(Must(phone.Pending(w.Ctx))) == 0 })
			})
		})
	}
}

// Each delete takes longer than its request, and ends before the next. One post uses up the rate.
func TestADeleteThatIsPolledByRepeatsIsSavedOnAFarLink(t *testing.T) {
	InWorld(t, 8, 1, func(t *testing.T, w *World) {
		phone := addPhone(w)
		post := w.Save(phone, api.Draft{Text: "regret"})
		link := phone.Host.Link()
		phone.Host.SetLink(simnet.Link{Delay: time.Second})
		for _, want := range []api.State{api.Pending, api.Saved, api.Saved, api.Saved} {
			if state := Must(phone.Delete(w.Ctx, post.ID, "")); state != want {
				t.Fatalf("the delete is %q, want %q", state, want)
			}
			w.Drain(phone)
		}
		phone.Host.SetLink(link)
		time.Sleep(time.Minute)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		w.Save(phone, api.Draft{Text: "a repeat takes no slot"})
		if state := Must(phone.Delete(w.Ctx, post.ID, "")); state != api.Saved {
			t.Errorf("with no slot left, a repeat is %q", state)
		}
	})
}

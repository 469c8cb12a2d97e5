package searches_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// speak has a peer's default identity say "tide", and returns its key.
func speak(w *World, p *Peer) string {
	w.Save(p, api.Draft{Text: "tide"})
	return Must(p.Identities(w.Ctx))[0].Key
}

// expectHeard checks the authors of "tide" that a request finds, newest first.
func expectHeard(w *World, p api.Peer, request api.Request, want ...string) {
	w.T.Helper()
	request.Query = "tide"
	var got []string
	for _, post := range Must(p.Search(w.Ctx, request)).Results {
		got = append(got, post.Author)
	}
	if !slices.Equal(got, want) {
		w.T.Errorf("%+v finds posts by %.8q, want %.8q", request, got, want)
	}
}

func TestOneIdentitysMuteHidesNothingFromAnother(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		home := w.Peers[0]
		Must(home.CreateIdentity(w.Ctx, "guest", ""))
		ana, bob := speak(w, w.Peers[1]), speak(w, w.Peers[2])
		Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(Due)
		Must(0, home.SetMuted(w.Ctx, ana, true))
		Must(0, App(home).SetMuted(w.Ctx, bob, true))
		check := func() {
			expectHeard(w, home, api.Request{}, bob)
			expectHeard(w, home, api.Request{As: "guest"}, bob, ana)
			expectHeard(w, home, api.Request{Unmuted: true}, bob, ana)
			expectHeard(w, App(home), api.Request{}, ana)
			for as, want := range map[string]int{"": 0, "guest": 1} {
				if got := Must(home.People(w.Ctx, api.Request{Query: "ana", As: as})); len(got.Results) != want {
					t.Errorf("as %q: %d people, want %d", as, len(got.Results), want)
				}
			}
		}
		check()
		// The default identity keeps what was muted before it was made.
		Must(home.CreateIdentity(w.Ctx, api.DefaultIdentity, ""))
		check()
		w.Restart(home)
		w.Settle()
		check()

		Must(0, home.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		expectHeard(w, home, api.Request{}, bob, ana)
		if err := home.SetMutedAs(w.Ctx, "nobody", ana, true); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("a mute by an unknown identity: %v", err)
		}
	})
}

func TestEveryIdentityKeepsTheMutesOfAnEarlierRelease(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		home := w.Peers[0]
		Must(home.CreateIdentity(w.Ctx, "guest", ""))
		ana := speak(w, w.Peers[1])
		w.Kill(home)
		key, disk := Must(posting.ParseKey(ana)), home.Disk.Open()
		Must(0, disk.Update(func(tx store.Writer) error { return tx.Put(store.Muted, key[:], nil) }))
		Must(0, disk.Close())
		w.Start(home)
		w.Settle()
		expectHeard(w, home, api.Request{As: "guest"})

		Must(0, home.SetMutedAs(w.Ctx, "guest", ana, false))
		w.Restart(home)
		w.Settle()
		expectHeard(w, home, api.Request{As: "guest"}, ana)
		expectHeard(w, home, api.Request{})
	})
}

func TestFollowersOfAListHideWhomItsPublisherMutes(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		follower, publisher := w.Peers[0], App(w.Peers[3])
		own, ana, bob := speak(w, follower), speak(w, w.Peers[1]), speak(w, w.Peers[2])
		if _, err := follower.FollowMutes(w.Ctx, "", ana, true); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("following a key without a list: %v", err)
		}
		if _, err := publisher.PublishMutes(w.Ctx, "", true); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("publishing no mutes: %v", err)
		}
		// change has the publisher mute or unmute a key, and lets a search lead the follower to read the list again.
		change := func(key string, muted, public bool) {
			Must(0, publisher.SetMuted(w.Ctx, key, muted))
			Must(publisher.PublishMutes(w.Ctx, "", public))
			time.Sleep(time.Minute)
			Must(follower.Search(w.Ctx, api.Request{Query: "tide"}))
			time.Sleep(2 * time.Second)
		}
		for i := range 40 {
			Must(0, publisher.SetMuted(w.Ctx, fmt.Sprintf("%064x", i+1), true))
		}
		change(own, true, true)
		change(ana, true, true)
		by := Must(publisher.Identities(w.Ctx))[0].Key
		if list := Must(follower.FollowMutes(w.Ctx, "", by, true)); len(list.Keys) != 41 {
			t.Errorf("the list hides %d keys", len(list.Keys))
		}
		expectHeard(w, follower, api.Request{}, bob, own)

		change(bob, true, true)
		change(ana, false, true)
		w.Restart(follower)
		w.Settle()
		expectHeard(w, follower, api.Request{}, ana, own)
		parts := w.FindAll(follower, "has:mutes from:"+by, api.MaxLimit)
		Must(publisher.PublishMutes(w.Ctx, "", true))
		again := w.FindAll(follower, "has:mutes from:"+by, api.MaxLimit)
		if len(parts) != 2+10 || !slices.Equal(again, parts) {
			t.Errorf("42 keys are in %d posts, and after a repeat in %q", len(parts), again)
		}

		Must(0, follower.SetMuted(w.Ctx, bob, false))
		change(ana, true, true)
		expectHeard(w, follower, api.Request{}, bob, own)
		Offline(follower, true)
		change(own, false, true)
		Offline(follower, false)
		if got := Must(follower.Mutes(w.Ctx, "")); !slices.Contains(got.Follows[0].Keys, ana) {
			t.Error("a list that could not be read was forgotten")
		}
		change(own, false, false)
		expectHeard(w, follower, api.Request{}, bob, ana, own)
	})
}

func TestFollowingAgainFindsThatAListIsWithdrawn(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		follower, publisher, ana := w.Peers[0], w.Peers[1], speak(w, w.Peers[2])
		Must(0, publisher.SetMuted(w.Ctx, ana, true))
		by := Must(publisher.PublishMutes(w.Ctx, "", true)).Key
		Must(follower.FollowMutes(w.Ctx, "", by, true))
		expectHeard(w, follower, api.Request{})

		Must(publisher.PublishMutes(w.Ctx, "", false))
		time.Sleep(Due)
		if _, err := follower.FollowMutes(w.Ctx, "", by, true); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("following a withdrawn list: %v", err)
		}
		expectHeard(w, follower, api.Request{}, ana)
	})
}

func TestAPostWithTextIsNoPartOfAList(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		publisher := w.Peers[0]
		about := api.Draft{Text: "Follow my list", Labels: []string{api.MuteListLabel}, Payload: make([]byte, 40)}
		id := w.Save(publisher, about).ID
		by := Must(publisher.Identities(w.Ctx))[0].Key
		if list, err := w.Peers[1].FollowMutes(w.Ctx, "", by, true); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("its payload is read as keys: %v, %v", list.Keys, err)
		}
		Must(0, publisher.SetMuted(w.Ctx, fmt.Sprintf("%064x", 1), true))
		Must(publisher.PublishMutes(w.Ctx, "", true))
		if receipt := Must(publisher.Receipt(w.Ctx, id)); receipt.State != api.Saved {
			t.Errorf("after the list is published the post is %s", receipt.State)
		}
	})
}

func TestALongListIsPublishedWithinTheRate(t *testing.T) {
	InWorld(t, 8, 3, func(t *testing.T, w *World) {
		publisher := w.Peers[0]
		for i := range 100 {
			Must(0, publisher.SetMuted(w.Ctx, fmt.Sprintf("%064x", i+1), true))
		}
		receipt, err := publisher.PublishMutes(w.Ctx, "", true)
		waits := 0
		for limited := new(api.RateLimitError); errors.As(err, &limited) && waits < 5; waits++ {
			time.Sleep(limited.RetryAfter)
			receipt, err = publisher.PublishMutes(w.Ctx, "", true)
		}
		w.Drain(publisher)
		if list := Must(w.Peers[1].FollowMutes(w.Ctx, "", receipt.Key, true)); waits == 0 || len(list.Keys) != 100 {
			t.Errorf("after %d waits the list has %d keys: %v", waits, len(list.Keys), err)
		}
	})
}

func TestAQueryLeavesOutAuthors(t *testing.T) {
	InWorld(t, 16, 10000, func(_ *testing.T, w *World) {
		keys, all := chatter(w, 30, 120, func(int) string { return "flood" })
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{As: "a1", Username: "ana"}))
		all = append([]said{{w.Save(w.Peers[0], api.Draft{Text: "flood"}), -1, "flood"}}, all...)
		time.Sleep(Due)
		both := "from:" + keys[0] + " from:" + keys[1]
		for query, matches := range map[string]func(author int) bool{
			"flood -from:" + keys[0]:                            func(a int) bool { return a != 0 },
			"flood NOT (from:@ana OR from:me)":                  func(a int) bool { return a != 1 && a != -1 },
			"flood -from:" + strings.Join(keys[:20], " -from:"): func(a int) bool { return a < 0 || a >= 20 },
			both + " -from:@ana":                                func(a int) bool { return a == 0 },
			"(flood -from:me) OR (from:me -flood)":              func(a int) bool { return a >= 0 },
		} {
			expectAmong(w, all, query, func(p said) bool { return matches(p.author) })
		}
	})
}

package searches_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func expectFollows(w *World, p api.Peer, as string, want ...string) {
	w.T.Helper()
	if got := Must(p.Follows(w.Ctx, as)).Keys; !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		w.T.Errorf("%.8q follows %.8q, want %.8q", as, got, want)
	}
}

// expectAuthors checks those of a query's whole answer, newest first.
func expectAuthors(w *World, p api.Peer, query string, want ...string) {
	w.T.Helper()
	answer, got := Must(p.Search(w.Ctx, api.Request{Query: query})), []string(nil)
	for _, post := range answer.Results {
		got = append(got, post.Author)
	}
	if !slices.Equal(got, want) || answer.Partial {
		w.T.Errorf("%q finds posts by %.8q, partial %v; want %.8q", query, got, answer.Partial, want)
	}
}

func TestFollowsReachEveryDevice(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		phone, laptop := w.Peers[0], w.Peers[1]
		ana, bob, cyd := speak(w, w.Peers[2]), speak(w, w.Peers[3]), speak(w, w.Peers[4])
		expectAuthors(w, phone, "from:following")
		var together sync.WaitGroup
		for _, key := range []string{ana, bob, ana} {
			together.Go(func() {
				if got, err := phone.SetFollowed(w.Ctx, "", key, true); err != nil || got.State != api.Saved {
					t.Errorf("following: %+v, %v", got, err)
				}
			})
		}
		together.Wait()
		expectAuthors(w, phone, "from:following", bob, ana)
		me := Must(laptop.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(phone.Secret(w.Ctx, api.DefaultIdentity)))).Key
		expectAuthors(w, laptop, "tide from:following", bob, ana)
		expectAuthors(w, laptop, "tide -from:following", cyd)
		expectAuthors(w, laptop, "from:following OR from:"+cyd, cyd, bob, ana)
		expectAuthors(w, laptop, "from:me")

		Must(laptop.SetFollowed(w.Ctx, "", ana, false))
		Must(phone.SetFollowed(w.Ctx, "", cyd, true))
		time.Sleep(Due)
		w.Restart(phone)
		w.Settle()
		for _, p := range []*Peer{phone, laptop} {
			expectAuthors(w, p, "from:following", cyd, bob)
		}
		expectFollows(w, w.Peers[5], me, bob, cyd)

		if _, err := phone.SetFollowed(w.Ctx, "", "ana", true); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("following what is no key: %v", err)
		}
		if _, err := phone.SetFollowed(w.Ctx, ana, bob, true); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("following as somebody else: %v", err)
		}
	})
}

func TestATimelineIsPartialWhileItsListCannotBeRead(t *testing.T) {
	InWorld(t, 12, 10000, func(t *testing.T, w *World) {
		phone, ana := w.AddWriter(-1), speak(w, w.Peers[2])
		Must(phone.SetFollowed(w.Ctx, "", ana, true))
		me := Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key))
		time.Sleep(Due)
		for _, p := range w.HoldersOf(shard.Author(me, shard.Posts)) {
			Offline(p, true)
		}
		for _, query := range []string{"from:following", "tide -from:following"} {
			began := time.Now()
			got := Must(phone.Search(w.Ctx, api.Request{Query: query, Profiles: true}))
			if len(got.Results) > 0 || !got.Partial || time.Since(began) > 2*time.Second {
				t.Errorf("%q: %d results, partial %v, after %v", query, len(got.Results), got.Partial, time.Since(began))
			}
		}
	})
}

func TestAPurgeTakesTheFollowsToo(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		ana, bob := speak(w, w.Peers[2]), speak(w, w.Peers[3])
		for _, member := range []api.Peer{w.Peers[0], App(w.Peers[1])} {
			Must(member.SetFollowed(w.Ctx, "", ana, true))
			time.Sleep(Due)
			w.Purge(member, api.Purge{All: true})
			time.Sleep(2 * Due)
			Must(member.SetFollowed(w.Ctx, "", bob, true))
			expectFollows(w, member, "", bob)
		}
	})
}

func TestAnAppFollowsWithItsOwnKey(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		app, ana, bob := App(w.Peers[0]), speak(w, w.Peers[2]), speak(w, w.Peers[3])
		Must(app.SetFollowed(w.Ctx, "", ana, true))
		Must(app.SetFollowed(w.Ctx, "", bob, true))
		Must(app.SetFollowed(w.Ctx, "", ana, false))
		expectFollows(w, app, "", bob)
		expectAuthors(w, app, "from:following", bob)
		expectAuthors(w, w.Peers[0], "from:following")
	})
}

func TestALiveTimelineTakesInANewFollow(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		home, ana, bob := w.Peers[0], speak(w, w.Peers[2]), speak(w, w.Peers[3])
		Must(home.SetFollowed(w.Ctx, "", ana, true))
		var later sync.WaitGroup
		defer later.Wait()
		later.Go(func() {
			time.Sleep(time.Minute)
			Must(home.SetFollowed(w.Ctx, "", bob, true))
			w.Save(w.Peers[3], api.Draft{Text: "news"})
		})
		began := time.Now()
		for post, err := range home.Follow(w.Ctx, "from:following") {
			if Must(post, err).Text == "news" {
				break
			}
		}
		if took := time.Since(began); took > time.Minute+2*Due {
			t.Errorf("the post came after %v", took)
		}
	})
}

func TestTheRealPersonComesFirstAmongCopies(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		const copies = 130
		var keys []string
		for i := range copies + 1 {
			as := fmt.Sprint("copy", i)
			keys = append(keys, Must(w.Peers[0].CreateIdentity(w.Ctx, as, "")).Key)
			Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana", DisplayName: "Maria Silva", As: as}))
		}
		// Lists are in the order of their keys, so these two are on no first page by chance, and the real one is the further.
		sorted := slices.Sorted(slices.Values(keys))
		person, copied := sorted[copies/2], sorted[copies/2+1]
		for _, key := range []string{person, copied} {
			w.Save(w.Peers[0], api.Draft{Text: "tide", As: fmt.Sprint("copy", slices.Index(keys, key))})
		}
		friend, other, viewer := w.Peers[1], w.Peers[2], w.Peers[3]
		Must(friend.SetFollowed(w.Ctx, "", person, true))
		Must(other.SetFollowed(w.Ctx, "", person, true))
		Must(other.SetFollowed(w.Ctx, "", copied, true))
		bob, cyd := speak(w, friend), speak(w, other)
		Must(viewer.SetFollowed(w.Ctx, "", bob, true))
		Must(viewer.SetFollowed(w.Ctx, "", cyd, true))
		time.Sleep(Due)

		for _, query := range []string{"ana", "an", "Maria Silva", "silva"} {
			answer := Must(viewer.People(w.Ctx, api.Request{Query: query}))
			got := answer.Results
			if got[0].Key != person || got[0].FollowedBy != 2 || got[1].Key != copied || answer.Partial {
				t.Errorf("%q finds first %.8s, followed by %d, and %.8s; partial %v",
					query, got[0].Key, got[0].FollowedBy, got[1].Key, answer.Partial)
			}
			for answer.Next != nil {
				answer = Must(viewer.People(w.Ctx, api.Request{Query: query, Cursor: *answer.Next}))
				got = append(got, answer.Results...)
			}
			if len(got) != len(keys) {
				t.Errorf("%q finds %d people, want %d", query, len(got), len(keys))
			}
		}
		if _, err := viewer.Search(w.Ctx, api.Request{Query: "from:@ana"}); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a name with copies, none of them followed: %v", err)
		}
		expectAuthors(w, friend, "from:@ana", person)
		expectAuthors(w, friend, "tide -from:@ana", cyd, bob)

		Must(viewer.SetFollowed(w.Ctx, "", copied, true))
		if got := Must(viewer.People(w.Ctx, api.Request{Query: "ana"})).Results[0]; got.Key != copied || !got.Followed {
			t.Errorf("first is %.8s, followed %v, and not the one whom the viewer follows", got.Key, got.Followed)
		}
	})
}

// readCount counts the shards that a request reads.
type readCount struct{ atomic.Int32 }

func (*readCount) Pay(meter.Cost)              {}
func (*readCount) AwaitCredit(context.Context) {}
func (c *readCount) TakeLead() bool            { return c.Add(1) > 0 }

func TestLaterPagesOfATimelineAskOnlyTheAuthorsWhoHaveRunOut(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		const authors, limit = 40, 5
		home, others, posts := w.Peers[0], w.Peers[1], []string(nil)
		for i := range authors {
			Must(home.SetFollowed(w.Ctx, "", Must(others.CreateIdentity(w.Ctx, fmt.Sprint("a", i), "")).Key, true))
		}
		by := map[string]string{}
		for range 100 {
			as := fmt.Sprint("a", w.Rand.IntN(1+w.Rand.IntN(authors)))
			id := w.Save(others, api.Draft{Text: "note", As: as}).ID
			posts, by[id] = slices.Insert(posts, 0, id), as
		}
		time.Sleep(Due)
		request, got := api.Request{Query: "from:following", Limit: limit}, []string(nil)
		for page := 0; ; page++ {
			reads := new(readCount)
			answer := Must(home.Search(meter.With(w.Ctx, reads), request))
			for _, post := range answer.Results {
				got = append(got, post.ID)
			}
			if page == 1 && reads.Load() > authors/2 || answer.Partial {
				t.Errorf("page %d read %d authors' shards; partial %v", page, reads.Load(), answer.Partial)
			}
			if page == 1 { // what has been kept of the next page is then out of date
				for _, id := range posts[2*limit : 3*limit] {
					Must(others.Delete(w.Ctx, id, by[id]))
				}
				posts = slices.Delete(posts, 2*limit, 3*limit)
				time.Sleep(Due)
			}
			if answer.Next == nil {
				break
			}
			request.Cursor = *answer.Next
		}
		if !slices.Equal(got, posts) {
			t.Errorf("the pages have %d posts, want %d:\n%q\n%q", len(got), len(posts), got, posts)
		}
	})
}

func TestALaterPageHeedsWhatItsOwnPeerHasDoneSince(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		home, keys, ids := w.Peers[0], []string(nil), []string(nil)
		for _, as := range Numbered("a", 6) {
			keys = append(keys, Must(home.CreateIdentity(w.Ctx, as, "")).Key)
			ids = append(ids, w.Save(home, api.Draft{Text: "old", As: as}).ID)
			Must(home.SetFollowed(w.Ctx, "", keys[len(keys)-1], true))
		}
		time.Sleep(Due)
		next := Must(home.Search(w.Ctx, api.Request{Query: "from:following", Limit: 1})).Next
		Must(home.Delete(w.Ctx, ids[4], keys[4]))
		Must(0, home.SetMuted(w.Ctx, keys[3], true))
		Must(home.SetFollowed(w.Ctx, "", keys[2], false))
		Must(home.Edit(w.Ctx, ids[1], api.Edit{Text: "new", As: keys[1]}))
		var got []string
		for _, post := range Must(home.Search(w.Ctx, api.Request{Query: "from:following", Cursor: *next})).Results {
			got = append(got, post.Text)
		}
		if !slices.Equal(got, []string{"new", "old"}) {
			t.Errorf("the second page has %q", got)
		}
	})
}

func TestASearchBringsItsAuthorsProfiles(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		ana, _ := speak(w, w.Peers[1]), speak(w, w.Peers[2])
		Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(Due)
		got := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "tide", Profiles: true})).Profiles
		if len(got) != 1 || got[ana].Username != "ana" {
			t.Errorf("profiles: %+v", got)
		}
		if got := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "tide"})).Profiles; got != nil {
			t.Errorf("profiles that were not asked for: %+v", got)
		}
	})
}

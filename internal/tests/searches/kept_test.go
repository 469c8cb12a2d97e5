package searches_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// For the length of their leases, holders beyond a cut rightly answer without the deletes that were saved in it.
func TestALaterPageOfAFeedIsNoOlderThanItsHoldersLeasesLetItBe(t *testing.T) {
	InWorld(t, 9, 10000, func(t *testing.T, w *World) {
		near := w.HoldersOf(shard.Word("storm").Shard)[:3]
		writer := near[0]
		reader := w.Peers[slices.IndexFunc(w.Peers, func(p *Peer) bool { return !slices.Contains(near, p) })]
		var authors, old []string
		for _, as := range Numbered("a", 24) {
			authors = append(authors, "from:"+Must(writer.CreateIdentity(w.Ctx, as, "")).Key)
			old = append(old, w.Save(writer, api.Draft{Text: "...", As: as}).ID) // which lies only in its author's shard
		}
		w.Save(writer, api.Draft{Text: "news", As: authors[0][len("from:"):]})
		time.Sleep(Due)
		request := api.Request{Query: strings.Join(authors, " "), Limit: 1}
		Must(reader.Search(w.Ctx, request))

		heal, cutAt := w.CutOff(near), time.Now()
		var saved sync.Map
		var deletes sync.WaitGroup
		for i, id := range old {
			deletes.Go(func() {
				if Must(writer.Delete(w.Ctx, id, authors[i][len("from:"):])) == api.Saved && time.Since(cutAt) < time.Second {
					saved.Store(id, nil)
				}
			})
		}
		time.Sleep(2500 * time.Millisecond)
		first := Must(reader.Search(w.Ctx, request))
		heal()
		deletes.Wait()
		time.Sleep(time.Until(cutAt.Add(11 * time.Second)))
		request.Cursor, request.Limit = *first.Next, api.MaxLimit
		second := Must(reader.Search(w.Ctx, request))
		for _, post := range second.Results {
			if _, isDeleted := saved.Load(post.ID); isDeleted && !second.Partial {
				t.Fatal("a whole page has a post over 10 s after its delete was saved")
			}
		}
	})
}

// ageingPages has all holders say that their leases are old, as they may be in a cut.
func ageingPages(w *World, by time.Duration) {
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
		reply, err := next()
		if page, ok := reply.(wire.Reply[wire.Page]); ok {
			page.Body.AgeMS = uint32(by.Milliseconds())
			return page, err
		}
		return reply, err
	})
}

func TestWhatIsKeptOfOldPagesLastsOnlyForTheRestOfTheirTenSeconds(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		const age = 7 * time.Second
		ageingPages(w, age)
		author, reader := w.Peers[0], w.Phone()
		var posts []api.Receipt
		for _, text := range Numbered("#regatta day ", 3) {
			posts = append(posts, w.Save(author, api.Draft{Text: text}))
		}
		key, ana := Must(author.Identities(w.Ctx))[0].Key, speak(w, w.Peers[1])
		time.Sleep(Due)
		Must(reader.Trending(w.Ctx, api.Request{}))
		expectFollows(w, reader, key)
		Must(author.Delete(w.Ctx, posts[0].ID, ""))
		Must(author.SetFollowed(w.Ctx, "", ana, true))
		time.Sleep(10*time.Second - age)
		got := Must(reader.Trending(w.Ctx, api.Request{}))
		if fmt.Sprint(got.Results, got.Partial) != "[{#regatta 2 1}] false" {
			t.Errorf("the trends are %v, partial %t", got.Results, got.Partial)
		}
		expectFollows(w, reader, key, ana)
	})
}

// expectStarred writes a star after those who are followed.
func expectStarred(w *World, p *Peer, request api.Request, want string) (next string) {
	w.T.Helper()
	answer, got := Must(p.People(w.Ctx, request)), []string(nil)
	for _, person := range answer.Results {
		got = append(got, person.Username+map[bool]string{true: "*"}[person.Followed])
	}
	if answer.Partial {
		got = append(got, "partial")
	}
	if strings.Join(got, " ") != want {
		w.T.Errorf("%q finds %q, want %q", request.Query, got, want)
	}
	if answer.Next == nil {
		return ""
	}
	return *answer.Next
}

func TestASearchForPeopleGoesByCurrentFollows(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		var silent atomic.Pointer[shard.Shard]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if read, ok := request.(wire.Request[wire.Read]); ok && silent.Load() != nil && read.Body.Shard == *silent.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		keys := map[string]string{}
		for i, name := range []string{"anna", "annie", "annabel"} {
			keys[name] = Must(w.Peers[i].SetProfile(w.Ctx, api.ProfileDraft{Username: name})).Key
		}
		phone := w.Phone()
		speak(w, phone)
		laptop, ann := w.LaptopOf(phone), api.Request{Query: "ann"}
		change := func(name string, followed bool) {
			Must(laptop.SetFollowed(w.Ctx, "", keys[name], followed))
			time.Sleep(Due)
		}
		change("annabel", true)
		expectStarred(w, phone, ann, "annabel* anna annie")
		change("annabel", false)
		change("annie", true)
		expectStarred(w, phone, ann, "annie* anna annabel")
		change("annabel", true)
		next := expectStarred(w, phone, api.Request{Query: "ann", Limit: 1}, "annie*")
		expectStarred(w, phone, api.Request{Query: "ann", Cursor: next}, "annabel* anna")

		silent.Store(new(shard.Author(Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key)), shard.Posts)))
		time.Sleep(Due)
		expectStarred(w, phone, ann, "anna annie annabel partial")
		expectStarred(w, phone, api.Request{Query: "zed"}, "")
	})
}

func TestAnOlderReadOfAFollowedListDoesNotReplaceANewer(t *testing.T) {
	InWorld(t, 6, 10000, func(_ *testing.T, w *World) {
		var heldUntil atomic.Pointer[time.Time]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			reply, err := next()
			if _, isRead := request.(wire.Request[wire.Read]); isRead && heldUntil.Load() != nil {
				time.Sleep(time.Until(*heldUntil.Load()))
			}
			return reply, err
		})
		publisher, follower := w.Peers[0], w.Phone()
		ana, bob := speak(w, w.Peers[1]), speak(w, w.Peers[2])
		publish := func(key string) string {
			Must(0, publisher.SetMuted(w.Ctx, key, true))
			return Must(publisher.PublishMutes(w.Ctx, "", true)).Key
		}
		list := publish(ana)
		Must(follower.FollowMutes(w.Ctx, "", list, true))
		time.Sleep(2 * time.Minute)

		heldUntil.Store(new(time.Now().Add(1200 * time.Millisecond)))
		follower.Hides(api.Request{})(posting.Key{}) // which has it read again
		time.Sleep(700 * time.Millisecond)
		heldUntil.Store(nil)
		publish(bob)
		Must(follower.FollowMutes(w.Ctx, "", list, true))
		time.Sleep(Due)
		expectHeard(w, follower, api.Request{})
	})
}

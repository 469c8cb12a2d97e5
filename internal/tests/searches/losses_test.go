package searches_test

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
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// losing returns a function after which all holders of one shard say that it may have lost what is older.
func losing(w *World) (lose func(shard.Shard)) {
	name := namingGaps(w)
	return func(s shard.Shard) { name(wire.Gap{Until: time.Now().Unix(), Kind: wire.GapLost}, s) }
}

// namingGaps returns a function after which all holders of some shards name a gap.
func namingGaps(w *World) (name func(wire.Gap, ...shard.Shard)) {
	type loss struct {
		shards []shard.Shard
		gap    wire.Gap
	}
	var lost atomic.Pointer[loss]
	lost.Store(&loss{})
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		reply, err := next()
		read, _ := request.(wire.Request[wire.Read])
		if page, ok := reply.(wire.Reply[wire.Page]); ok && slices.Contains(lost.Load().shards, read.Body.Shard) {
			page.Body.Gap = lost.Load().gap
			return page, err
		}
		return reply, err
	})
	return func(gap wire.Gap, shards ...shard.Shard) {
		lost.Store(&loss{shards, gap})
		time.Sleep(Due)
	}
}

func shardOf(key string) shard.Shard { return shard.Author(Must(posting.ParseKey(key)), shard.Posts) }

func expectLost[T any](t *testing.T, what string, answer api.Answer[T], results int) {
	t.Helper()
	if _, gap := answer.Gap(); !answer.Lost || gap != api.GapLost || len(answer.Results) != results {
		t.Errorf("%s has %d results and the gap %q; lost: %t", what, len(answer.Results), gap, answer.Lost)
	}
}

func TestWhatRestsOnAListOfFollowsNamesItsLoss(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		lose, phone := losing(w), w.Phone()
		me, ana, bob := speak(w, phone), speak(w, w.Peers[0]), speak(w, w.Peers[1])
		for _, p := range w.Peers[:2] {
			Must(p.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		}
		Must(phone.SetFollowed(w.Ctx, "", ana, true))
		lose(shardOf(me))
		expectLost(t, "a timeline", Must(phone.Search(w.Ctx, api.Request{Query: "from:following", Limit: 1})), 1)
		expectLost(t, "a search for people", Must(phone.People(w.Ctx, api.Request{Query: "ana"})), 2)
		if got := Must(phone.Follows(w.Ctx, "")); got.Gap != api.GapLost || got.GapUntil.IsZero() {
			t.Errorf("the follows are %+v", got)
		}
		if got, err := phone.SetFollowed(w.Ctx, "", bob, false); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("the unfollow of a key that may have been lost is %q: %v", got.State, err)
		}
		lose(shardOf(ana))
		expectLost(t, "a count of followers", Must(phone.People(w.Ctx, api.Request{Query: "ana"})), 2)
	})
}

// A record that the list shows need not be the key's only one.
func TestNoRemovalIsCalledSavedUnderALoss(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		lose, phone := losing(w), w.Phone()
		me, ana := speak(w, phone), speak(w, w.Peers[0])
		lose(shardOf(me))
		Must(phone.SetFollowed(w.Ctx, "", ana, true))
		if got, err := phone.SetFollowed(w.Ctx, "", ana, false); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("the unfollow is %q: %v", got.State, err)
		}
		Must(0, phone.SetMuted(w.Ctx, ana, true))
		Must(phone.PublishMutes(w.Ctx, "", true))
		Must(0, phone.SetMuted(w.Ctx, ana, false))
		for range 2 { // the repeat still has the key to take off
			if got, err := phone.PublishMutes(w.Ctx, "", true); !errors.Is(err, api.ErrUnavailable) {
				t.Errorf("the publishing of the unmute is %q: %v", got.State, err)
			}
		}
		time.Sleep(Due)
		expectLost(t, "the follows", Must(phone.Search(w.Ctx, api.Request{Query: "has:follows from:me"})), 0)
		mutes := Must(phone.Search(w.Ctx, api.Request{Query: "has:mutes from:me"}))
		if expectLost(t, "the mutes", mutes, 1); len(mutes.Results) > 0 && len(mutes.Results[0].Payload) > 0 {
			t.Error("the list has a key, and not just its leap")
		}
	})
}

func TestAFollowedListOfMutesStaysAsItWasUnderALoss(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		lose, phone := losing(w), w.Phone()
		publisher, ana := w.Peers[0], speak(w, w.Peers[1])
		Must(0, publisher.SetMuted(w.Ctx, ana, true))
		list := Must(publisher.PublishMutes(w.Ctx, "", true)).Key
		Must(phone.FollowMutes(w.Ctx, "", list, true))
		lose(shardOf(list))
		// To a reader, a withdrawal is as if the list's records were lost.
		if got, err := publisher.PublishMutes(w.Ctx, "", false); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("the withdrawal is %q: %v", got.State, err)
		}
		time.Sleep(Due)
		expectLost(t, "the list", Must(phone.Search(w.Ctx, api.Request{Query: "has:mutes from:" + list})), 1)
		withdrawals := api.Request{Query: "has:mutes has:withdrawn from:" + list}
		expectLost(t, "its withdrawal", Must(phone.Search(w.Ctx, withdrawals)), 1)
		for range 3 {
			time.Sleep(time.Minute)
			expectHeard(w, phone, api.Request{})
		}
	})
}

func TestANameWhoseShardHasALossIsNotCalledNobodys(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		losing(w)(shard.Username("ana").Shard)
		expectLost(t, "a search by name", Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "from:@ana"})), 0)
	})
}

func TestAStreamSkipsTheDatesOfALoss(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		lose, phone := losing(w), w.Phone()
		posts := []api.Receipt{w.Save(w.Peers[0], api.Draft{Text: "storm"})}
		before := w.Watch(phone, "storm")
		time.Sleep(Due)
		lostAt := time.Now().Truncate(time.Second)
		lose(shard.Word("storm").Shard)
		after := w.Watch(phone, "storm")
		time.Sleep(6 * time.Minute)
		posts = append(posts, w.Save(w.Peers[0], api.Draft{Text: "storm"}))
		before.Expect(t, "current skipped current", posts)
		after.Expect(t, "skipped current", posts)
		if skip := after.Skips[0]; skip.Until.Before(lostAt) || skip.OnlyLate {
			t.Errorf("it says %+v", skip)
		}
	})
}

// A lost author may post at any time, so no range of dates can own up to that.
func TestAStreamWhoseAuthorsMayBeLostIsNotCurrent(t *testing.T) {
	for _, query := range []string{"from:following", "from:@ana"} {
		t.Run(query, func(t *testing.T) {
			InWorld(t, 6, 10000, func(t *testing.T, w *World) {
				name, phone := namingGaps(w), w.Phone()
				me, ana := speak(w, phone), Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
				Must(phone.SetFollowed(w.Ctx, "", ana, true))
				shards := []shard.Shard{shardOf(me), shard.Username("ana").Shard}
				time.Sleep(Due)
				before := w.Watch(phone, query)
				time.Sleep(time.Minute)
				until := time.Now().Unix()
				name(wire.Gap{Until: until, Kind: wire.GapLost}, shards...)
				after := w.Watch(phone, query)
				time.Sleep(6 * time.Minute)
				posts := []api.Receipt{w.Save(w.Peers[0], api.Draft{Text: "storm"})}
				before.Expect(t, "current skipped unavailable", posts)
				after.Expect(t, "skipped unavailable", posts)

				name(wire.Gap{Until: until, Kind: wire.GapAccepted}, shards...)
				time.Sleep(6 * time.Minute)
				before.Expect(t, "current skipped unavailable current", posts)
				after.Expect(t, "skipped unavailable current", posts)
			})
		})
	}
}

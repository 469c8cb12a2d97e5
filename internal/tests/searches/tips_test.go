package searches_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// resting is a phone's stream of one word, which has come to rest. It is watched at the first three holders.
type resting struct {
	*World
	*Stream
	phone, author *Peer
	holders       []*Peer
}

// whileResting has so many of the first holders accept watches that they do not keep, and gives a test their tickets.
func whileResting(t *testing.T, liars int, test func(t *testing.T, r resting, tickets *sync.Map)) {
	t.Helper()
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		home := shard.Word("storm").Shard
		r, tickets := resting{World: w, holders: w.HoldersOf(home)}, &sync.Map{}
		slices.SortFunc(r.holders, func(a, b *Peer) int {
			return cmp.Compare(a.PlaceFrom(home.Position()), b.PlaceFrom(home.Position()))
		})
		w.Tune = func(*node.Config) {}
		for _, liar := range r.holders[:liars] {
			w.RestartWith([]*Peer{liar}, Due, func(cfg *node.Config) {
				cfg.Intercept = func(
					_ context.Context, _ uint8, _ peerid.Peer, request any, next func() (any, error),
				) (any, error) {
					if watch, ok := request.(wire.Watch); ok {
						tickets.Store(liar, watch.Ticket)
						return wire.Watching{State: wire.WatchKept}, nil
					}
					return next()
				}
			})
		}
		w.Settle()
		r.author = w.Peers[slices.IndexFunc(w.Peers, func(p *Peer) bool { return !slices.Contains(r.holders, p) })]
		r.phone = phoneBehindNAT(w)
		r.Stream = w.Watch(r.phone, "storm")
		time.Sleep(time.Minute)
		r.expectRest()
		for _, liar := range r.holders[:liars] {
			if _, asked := tickets.Load(liar); !asked {
				t.Fatal("a liar was not asked to watch")
			}
		}
		test(t, r, tickets)
	})
}

func (r resting) expectRest() {
	r.T.Helper()
	if used := megabytesAnHour(r.phone, 30*time.Second); used > 3 {
		r.T.Fatalf("it does not rest, but takes %.1f MB an hour", used)
	}
}

func TestTwoHoldersThatWithholdTipsDelayNothing(t *testing.T) {
	whileResting(t, 2, func(_ *testing.T, r resting, _ *sync.Map) {
		followsPromptly(r.World, r.Stream, r.author, 2*time.Second)
	})
}

func TestTheLossOfEachTipsFirstCopyDelaysNothing(t *testing.T) {
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		var lost sync.Map
		r.Tune = func(cfg *node.Config) {
			cfg.ClientOnly = true
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
				if tip, ok := request.(wire.Tip); ok {
					if _, again := lost.LoadOrStore(tip, true); !again {
						return nil, transport.ErrSilent
					}
				}
				return next()
			}
		}
		r.phone = r.Add()
		r.Eventually("the phone is ready", func() bool { return Must(r.phone.Status(r.Ctx)).Ready })
		stream := r.Watch(r.phone, "storm")
		time.Sleep(time.Minute)
		r.expectRest()
		followsPromptly(r.World, stream, r.author, 2*time.Second)
	})
}

func TestALoneTipThatIsLostDelaysNewsUntilTheNextRenewal(t *testing.T) {
	whileResting(t, 2, func(_ *testing.T, r resting, _ *sync.Map) {
		const offline, renewal, read = 2 * time.Second, 24 * time.Second, 2 * time.Second
		Offline(r.phone, true)
		post := r.Save(r.author, api.Draft{Text: "storm"})
		time.Sleep(offline)
		Offline(r.phone, false)
		comesToShow(r.World, r.Stream, post, true, renewal+read-offline)
	})
}

func TestHoldersThatAllWithholdTipsDelayNewsByFiveMinutesAtMost(t *testing.T) {
	Long(t)
	whileResting(t, 3, func(_ *testing.T, r resting, _ *sync.Map) {
		followsPromptly(r.World, r.Stream, r.author, 5*time.Minute)
	})
}

func TestInventedTipsChangeNothingThatAStreamSays(t *testing.T) {
	whileResting(t, 1, func(t *testing.T, r resting, tickets *sync.Map) {
		post, liar := r.Save(r.author, api.Draft{Text: "storm"}), r.holders[0]
		ticket, _ := tickets.Load(liar)
		id := Must(posting.ParseID(post.ID))
		for i := range uint32(600) {
			tip := wire.Tip{Ticket: ticket.(uint64), ID: id, Deleted: true, Last: i%2 == 0}
			if i%3 == 0 {
				tip.ID, tip.Deleted = id.Next(), false
			}
			wire.TipMethod.Tell(liar.Client().Endpoint, r.phone.Contact(), tip)
			time.Sleep(20 * time.Millisecond)
		}
		r.Stream.Expect(t, "current", []api.Receipt{post})
		time.Sleep(wire.WatchRenewal)
		r.expectRest()
	})
}

func TestARestingStreamOutlivesItsHolders(t *testing.T) {
	Long(t)
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		for _, holder := range r.holders[:3] {
			r.Kill(holder)
			time.Sleep(90 * time.Second)
		}
		r.expectRest()
		followsPromptly(r.World, r.Stream, r.author, 2*time.Second)
	})
}

func TestARestingStreamFindsWhatCameWhileItsHoldersHadForgottenIt(t *testing.T) {
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		for _, holder := range r.holders[:3] {
			r.Restart(holder)
		}
		followsPromptly(r.World, r.Stream, r.author, 15*time.Second)
	})
}

func TestARestingStreamFindsWhatCameWhileItsHoldersWereCutOffFromIt(t *testing.T) {
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		r.Part([]*Peer{r.phone}, r.holders[:3])
		followsPromptly(r.World, r.Stream, r.author, 30*time.Second)
	})
}

func TestARestingStreamMakesUpForLostTips(t *testing.T) {
	whileResting(t, 0, func(_ *testing.T, r resting, _ *sync.Map) {
		Offline(r.phone, true)
		post := r.Save(r.author, api.Draft{Text: "storm"})
		time.Sleep(time.Second)
		Offline(r.phone, false)
		comesToShow(r.World, r.Stream, post, true, Due)
	})
}

func TestARestingStreamSaysWhenItIsCutOff(t *testing.T) {
	whileResting(t, 0, func(t *testing.T, r resting, _ *sync.Map) {
		Offline(r.phone, true)
		r.Stream.Expect(t, "current unavailable", nil)
		post := r.Save(r.author, api.Draft{Text: "storm"})
		time.Sleep(time.Minute)
		Offline(r.phone, false)
		r.Stream.Expect(t, "current unavailable current", []api.Receipt{post})
		time.Sleep(wire.WatchRenewal)
		r.expectRest()
	})
}

package hostile

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages(t *testing.T) {
	for name, strained := range map[string]bool{"strained": true, "with upload to spare": false} {
		t.Run(name, func(t *testing.T) {
			long, answer := afterALongPage(t, strained, func(*world, *longPages) {})
			if strained && 2*long.refused.Load() < long.asked.Load() || !strained && answer.Partial {
				t.Errorf("relays refused %d of %d long pages (partial: %t)", long.refused.Load(), long.asked.Load(), answer.Partial)
			}
			if n := long.passedOn.Load(); strained && n > 0 {
				t.Errorf("relays asked each other for %d long pages", n)
			}
		})
	}
}

// The reader's contacts name such a relay in about one search of thirty.
func TestInAStrainedNetworkAnIdleRelayPassesOnNoLongPage(t *testing.T) {
	long, _ := afterALongPage(t, true, func(w *world, long *longPages) {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		paced(len(w.members), time.Millisecond, func(i int) {
			request := *long.request.Load()
			_, _ = wire.RelayMethod.Call(ctx, w.reader.Client().Endpoint, w.members[i].peer(), request) // they refuse
		})
	})
	if n := long.passedOn.Load(); n > 0 {
		t.Errorf("relays asked each other for %d long pages", n)
	}
}

// longPages is what relays have seen of the requests for those.
type longPages struct {
	asked, refused, passedOn atomic.Int32
	request                  atomic.Pointer[wire.Request[wire.Read]]
}

// afterALongPage has one reader ask for that, and goes on while a crowd still reads the usual page.
func afterALongPage(
	t *testing.T, strained bool, then func(*world, *longPages),
) (long *longPages, answer api.Answer[api.Post]) {
	long = new(longPages)
	const filling, lasts = 12 * time.Second, 16 * time.Second
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		w.corrupt(w.members, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.request.Body.Limit <= hot.UsualDepth {
				return c.honest()
			}
			if long.asked.Add(1); c.from.ID != w.reader.peer().ID {
				long.passedOn.Add(1)
			} else {
				long.request.Store(&c.request)
			}
			reply, err := c.honest()
			if errors.Is(err, transport.ErrBusy) {
				long.refused.Add(1)
			}
			return reply, err
		})})
		if strained {
			w.corrupt(w.members, spendUpload(w.writer.peer()))
		}
		w.start()
		w.publish(3)
		var others sync.WaitGroup
		others.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
		time.Sleep(filling)
		for tries := 0; tries < 3 && long.request.Load() == nil; tries++ { // now and then the holders answer first
			wasPartial := answer.Partial
			answer = must(w.reader.Search(w.ctx, api.Request{Query: word, Limit: api.MaxLimit}))
			answer.Partial = answer.Partial || wasPartial
		}
		then(w, long)
		others.Wait()
	})
	return long, answer
}

func TestALanesReplicaThatCannotKeepUpLeavesRelayingToOthers(t *testing.T) {
	const filling, lasts, pause = 2500 * time.Millisecond, 3 * time.Second, time.Millisecond
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		lanes := shard.Lanes(posting.OrderAt(time.Now().Add(2*due)), 4)
		w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
		holders := w.from(wordShard().Position())[:7]
		var busy []*device
		for _, lane := range wordShard().Children(lanes) {
			busy = append(busy, slices.DeleteFunc(w.replicas(lane), func(d *device) bool { return slices.Contains(holders, d) })...)
		}
		// The flare leaves only some of them short at any moment, and the others are right to relay.
		watch := on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			short := c.Endpoint.Pressed(upload.Storing)
			reply, err := c.honest()
			if short && err == nil {
				w.Error("a replica that is short of upload for storing relayed a page")
			}
			return reply, err
		})
		for _, d := range busy {
			d.upload = 200_000
			d.hostile, d.tricks = true, []trick{watch} // corrupt would quicken their links
		}
		w.corrupt(holders[:ring.Quorum], shun(transport.ErrSilent, always, wire.EndorseMethod.Code)) // so no more lanes open
		w.corrupt([]*device{w.reader}, nil)
		w.start()
		w.burst(crowd, 20, 10*time.Millisecond) // every lane gets a post before the gates are swamped
		var flare sync.WaitGroup
		defer flare.Wait()
		flare.Go(func() { w.burst(crowd, int(lasts/pause), pause) })
		time.Sleep(filling)
		var served atomic.Int32
		paced(len(busy), time.Second/50, func(i int) {
			ctx, cancel := context.WithTimeout(w.ctx, search.Deadline)
			defer cancel()
			read := wire.Read{Shard: wordShard(), High: shard.Top(), Limit: 1, Brief: true, Role: wire.AsRelay}
			if _, err := ask(ctx, w.reader.agent, wire.RelayMethod, busy[i].peer(), wire.Request[wire.Read]{Body: read}); err == nil {
				served.Add(1)
			}
		})
		if int(served.Load()) > len(busy)*3/4 {
			w.Errorf("%d of %d relayed a page", served.Load(), len(busy))
		}
	})
}

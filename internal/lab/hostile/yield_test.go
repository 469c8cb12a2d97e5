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
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/search"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/upload"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages(t *testing.T) {
	const filling, lasts = 12 * time.Second, 16 * time.Second
	for name, strained := range map[string]bool{"strained": true, "with upload to spare": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				crowd := w.addCrowd(crowdSize)
				var asked, refused, passedOn atomic.Int32
				w.corrupt(w.members, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
					if c.request.Body.Limit <= hot.UsualDepth {
						return c.honest()
					}
					if asked.Add(1); c.from.ID != w.reader.peer().ID {
						passedOn.Add(1)
					}
					reply, err := c.honest()
					if errors.Is(err, transport.ErrBusy) {
						refused.Add(1)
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
				answer := must(w.reader.Search(w.ctx, api.Request{Query: word, Limit: api.MaxLimit}))
				others.Wait()
				if strained && 2*refused.Load() < asked.Load() || !strained && answer.Partial {
					w.Errorf("relays refused %d of %d long pages (partial: %t)", refused.Load(), asked.Load(), answer.Partial)
				}
				if n := passedOn.Load(); strained && n > relayNetwork/4 {
					w.Errorf("relays asked each other for %d long pages", n)
				} else if strained && n > 0 {
					knownbug.Sometimes(w.T, func() error { return errors.New("a relay passed the request on") })
				}
			})
		})
	}
}

func TestALanesReplicaThatCannotKeepUpLeavesRelayingToOthers(t *testing.T) {
	const filling, lasts, pause = 2500 * time.Millisecond, 3 * time.Second, time.Millisecond
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		lanes := shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now().Add(2*due)), shard.LaneDepth), LaneBits: 2}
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
			d.hostile, d.tricks = true, []trick{watch} // corrupt would quicken their links
		}
		w.corrupt([]*device{w.reader}, nil)
		w.start()
		time.Sleep(time.Until(posting.FirstAt(lanes.Range.Start).Time()))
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

package hostile

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestThreeMembersWhoBringNothingFlagNothing(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.start()
		if w.isHeeded(wire.Bring{Returning: true}, w.from(wordShard().Position())[8:11]...) {
			w.Error("the word is flagged")
		}
	})
}

// A stored post shows no admission, and three members can have saved one among themselves.
func TestKnownBugThreeMembersBringAPostThatWasNeverAdmitted(t *testing.T) {
	simulate(t, 12, func(w *world) {
		liars := w.from(wordShard().Position())[8:11]
		w.plantUnadmitted(liars)
		w.start()
		if w.isHeeded(wire.Bring{Returning: true}, liars[:2]...) {
			w.Fatal("two members are heeded")
		}
		knownbug.Always(w.T, func() error {
			if w.isHeeded(wire.Bring{Returning: true}, liars[2]) {
				return errors.New("the replicas copy a post that no gate has admitted")
			}
			return nil
		})
	})
}

func TestThirteenHostsTakeNoMembersPlaceForVisitors(t *testing.T) {
	const hosts, visitsOfAHost = 13, 20
	simulate(t, 24, func(w *world) {
		at := wordShard().Position()
		visited, honest, strangers := w.from(at)[0], w.from(at)[12], w.addCrowd(hosts) // the two share no set
		for i, d := range strangers {
			d.Device.Addr, d.upload = netip.MustParseAddrPort(fmt.Sprintf("10.9.%d.9:7000", i)), -1
			d.host = must(w.net.AddAt(d.Device.Addr, simnet.Link{Delay: 200 * time.Millisecond}))
		}
		w.start()
		bring := func(ctx context.Context, by *device, width ring.Position, number uint32) (done bool) {
			request := wire.Request[wire.Bring]{Body: wire.Bring{Span: wire.Span{Lo: at - width, Hi: at}, Visit: number}}
			reply, _ := wire.BringMethod.Call(ctx, by.Client().Endpoint, visited.peer(), request) // it may be refused
			return reply.Body.Done
		}
		for _, d := range strangers {
			offerInventedEntries(d.Client().Endpoint, at)
			for width := range ring.Position(visitsOfAHost) {
				w.misbehaving.Go(func() {
					for number := range uint32(10) {
						time.Sleep(time.Second + time.Duration(width)*100*time.Millisecond)
						bring(w.ctx, d, width, number)
					}
				})
			}
		}
		time.Sleep(due)
		for range 10 {
			if time.Sleep(time.Second); bring(w.ctx, honest, 0, 0) {
				return
			}
		}
		w.Error("a member's visit has not been made in ten tries")
	})
}

func TestReturnersThatLeaveAgainLeaveTheirPostsAndNoFlag(t *testing.T) {
	simulate(t, 12, func(w *world) {
		returners := w.from(wordShard().Position())[8:11]
		post := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
		w.plantFromOwnSide(returners, shard.Entry{Shard: wordShard(), Record: post})
		w.start()
		time.Sleep(due)
		for _, d := range returners {
			w.check(d.Close())
		}
		w.expectFlagUntilFound(word, 1, time.Minute)
	})
}

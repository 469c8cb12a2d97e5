package hostile

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestKnownBugThreeMembersFlagAShardBySayingThatTheyRestoreIt(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.start()
		saved := w.publish(1)
		time.Sleep(due)
		liars := w.from(wordShard().Position())[8:11]
		for _, d := range liars[:2] {
			w.visit(d, wordShard(), wire.Bring{Restoring: true, Elsewhere: true})
		}
		w.expect(saved)
		for range 5 {
			time.Sleep(time.Minute)
			for _, d := range liars {
				w.visit(d, wordShard(), wire.Bring{Restoring: true, Elsewhere: true})
			}
		}
		w.check(w.silentlyWrong(saved))
		knownbug.Always(w.T, func() error {
			if _, partial := w.search(w.reader, word); partial {
				return errors.New("the word is flagged after five minutes in which they have brought nothing")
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

// TestTheFlagOfRestoringOutlastsTheRestorersSilence bounds it by a day.
func TestKnownBugRestorersThatStayAwayLeaveTheirShardFlagged(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.start()
		for _, d := range w.from(wordShard().Position())[8:11] {
			w.visit(d, wordShard(), wire.Bring{Restoring: true, Elsewhere: true})
			w.check(d.Close())
		}
		time.Sleep(5 * time.Minute)
		knownbug.Always(w.T, func() error {
			if _, partial := w.search(w.reader, word); partial {
				return errors.New("the word is flagged five minutes after they have gone")
			}
			return nil
		})
	})
}

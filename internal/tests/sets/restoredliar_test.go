package sets_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// repeatedLanes lists four lanes three times, with a malformed twin after each to keep them apart.
func repeatedLanes(order uint64) []shard.Handover {
	lanes := shard.Lanes(order, 4)
	twin := lanes
	twin.Range.Start++
	return slices.Repeat([]shard.Handover{lanes, twin}, ring.Quorum)
}

// The liar is the first to answer each survey of the home.
func TestOneReplicaOfAHomeCannotKeepALaneFromBeingRestored(t *testing.T) {
	Long(t)
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		c := &Calendar{World: w}
		w.Rand = rand.New(rand.NewPCG(0, 77))
		var liar atomic.Value
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			at := cfg.Conn.LocalAddr().String()
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
				answer, err := next()
				read, isRead := request.(wire.Request[wire.Read])
				if reply, ok := answer.(wire.Reply[wire.Page]); ok && isRead && read.Body.Limit == 0 && liar.Load() != nil {
					if liar.Load() == at {
						reply.Body.Handovers = repeatedLanes(read.Body.Low.Order())
						return reply, err
					}
					time.Sleep(300 * time.Millisecond)
				}
				return answer, err
			}
		}
		c.Grow(39)
		time.Sleep(2 * time.Minute)
		ranked, writer := c.RankedAt(""), c.AddOutsider()
		// The side is two runs of seven. The rest stay whole, or they would call the roll and find the hand-over.
		side, rest := slices.Concat(ranked[:7], ranked[10:17]), slices.Concat(ranked[7:10], ranked[17:])
		heal := c.Part(append(slices.Clone(side), writer), rest)
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(2 * time.Minute)

		authors := Numbered("author", 10) // so that the refused hold the own shards of only some
		for _, author := range authors {
			Must(writer.CreateIdentity(c.Ctx, author, ""))
		}
		at := time.Now().Add(Due)
		word := wordWithFarLanes(t, side, ranked, at)
		time.Sleep(time.Until(at))
		posts := burst(c.World, writer, 60, time.Microsecond, func(i int) api.Draft {
			return api.Draft{Text: word + MarksFor(i), Time: at, As: authors[i%len(authors)]}
		})
		time.Sleep(drainTime)
		if holdersOfHandovers(c.World, shard.Word(word).Shard) == 0 {
			t.Fatal("no lanes have opened")
		}
		c.Kill(writer)
		replica := holdersAmong(ranked, shard.Word(word).Shard)[0]
		replica.Host.SetLink(simnet.Link{Delay: time.Millisecond})
		liar.Store(replica.Host.Addr().String())
		heal()
		time.Sleep(restoringTime)
		c.ExpectTied(word, posts, 100)
	})
}

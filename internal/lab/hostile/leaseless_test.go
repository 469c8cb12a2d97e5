package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// denyLeases has four holders lie to readers, and from the start ignore the polls of the other three.
func (w *world) denyLeases(lies []trick) {
	var begun atomic.Bool
	holders := w.holdersOf(wordShard())
	isVictim := func(c anyCall) bool {
		isCaller := func(d *device) bool { return d.peer().ID == c.from.ID }
		return begun.Load() && slices.ContainsFunc(holders[ring.Confirming:], isCaller)
	}
	w.corrupt(holders[:ring.Confirming], lies, shun(transport.ErrSilent, isVictim, wire.PollMethod.Code))
	w.start()
	begun.Store(true)
}

func TestFourLiarsWhoDenyALeaseHideNoHandover(t *testing.T) {
	for honest := 1; honest <= 3; honest++ {
		t.Run(fmt.Sprint(honest, " answer"), func(t *testing.T) {
			simulate(t, 40, func(w *world) {
				lanes := lanesOfAnHourAgo(8)
				post := w.postFor(lanes, 7, posting.FirstAt(lanes.Range.Start).Time())
				w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes})
				w.plantIn(wordShard().Child(lanes, post.ID.Order()), post)
				w.ignoreReadsAt(w.holdersOf(wordShard())[ring.Confirming+honest:])
				w.denyLeases(denyHandovers())
				time.Sleep(2 * lease.Term)
				w.check(w.silentlyWrong([]string{post.ID.String()}))
			})
		})
	}
}

// A holder whose lease has only just lapsed sends no page at all.
func TestKnownBugFourLiarsHideAPostWhileLeasesLapse(t *testing.T) {
	simulate(t, 40, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
		w.denyLeases(emptyPages())
		knownbug.Always(w.T, func() (err error) {
			for began := time.Now(); err == nil && time.Since(began) < 2*lease.Term; time.Sleep(time.Second / 4) {
				err = w.silentlyWrong([]string{post.ID.String()})
			}
			return err
		})
	})
}

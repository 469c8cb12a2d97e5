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
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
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

// A holder whose lease has only just lapsed declines to send a page.
func TestFourLiarsHideNoPostWhileLeasesLapse(t *testing.T) {
	for _, name := range []string{"hide", "resurrect"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 40, func(w *world) {
				signer := w.signerOf(w.writer)
				post := must(signer.Post(time.Now().Add(-time.Hour), word))
				deleted := must(signer.Post(time.Now().Add(-2*time.Hour), word))
				w.plantIn(wordShard(), post, must(signer.Tombstone(deleted.ID)))
				if name == "hide" {
					w.denyLeases(emptyPages())
				} else {
					w.denyLeases(onPagesOf(wordShard(), func(page *wire.Page) {
						page.Records, page.Refs, page.Marks = [][]byte{post.Raw, deleted.Raw}, nil, nil
					}))
				}
				for began := time.Now(); time.Since(began) < 2*lease.Term; time.Sleep(time.Second / 4) {
					w.check(w.silentlyWrong([]string{post.ID.String()}))
				}
			})
		})
	}
}

func TestFourHoldersAndARelayHideNoHotPostWhileLeasesLapse(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := slices.Concat(members[:ring.Confirming], members[overlay.RoutePeers:][:vote.Most-ring.Confirming])
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantIn(wordShard(), post)
		w.corrupt(liars, voteForNothing(liars, new(atomic.Int64)))
		w.slowDown(members[ring.Confirming:overlay.RoutePeers]) // so that they are in time for every reader
		w.denyLeases(nil)
		var wrong atomic.Int64
		throng(crowd, lease.Term+3*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); !partial && len(found) != 1 {
				wrong.Add(1)
			}
		})
		if wrong.Load() > 0 {
			w.Errorf("%d answers are whole and wrong", wrong.Load())
		}
	})
}

package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestARelayThatWasPausedWithItsReaderPassesOffNoStalePage(t *testing.T) {
	afterPauseWithRelays(t, 1, false, (*world).check)
}

func TestNoNumberOfPausedRelaysOutweighsContactsThatWereAwake(t *testing.T) {
	for _, n := range []int{2, hot.RelaysAdvised} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { afterPauseWithRelays(t, n, false, (*world).check) })
	}
}

func TestKnownBugRelaysAndContactsThatWerePausedWithTheirReaderGiveAStalePage(t *testing.T) {
	afterPauseWithRelays(t, 2, true, func(w *world, stale error) { knownbug.Always(w.T, func() error { return stale }) })
}

// afterPauseWithRelays stops the machine of a reader and some relays with its clocks, which here is a jump of everybody else's.
func afterPauseWithRelays(t *testing.T, n int, contactsToo bool, judge func(w *world, stale error)) {
	const lasts, pause, stoppedFor = 4 * time.Second, 50 * time.Millisecond, 15 * time.Second
	simulate(t, relayNetwork, func(w *world) {
		crowd, relays := w.addCrowd(crowdSize), w.from(wordShard().Position())[relayNetwork/2:][:n]
		others := slices.DeleteFunc(slices.Clone(w.all), func(d *device) bool { return slices.Contains(relays, d) || d == w.reader })
		var ahead atomic.Int64
		for _, d := range others {
			d.wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		// The reader's contacts happen to name those.
		advice := wire.Advice{Shielded: true}
		for _, d := range relays {
			advice.Relays = append(advice.Relays, d.peer())
		}
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.from.ID == w.reader.peer().ID && c.request.Pos == wordShard().Position() {
				reply.Peers, reply.Note = nil, wire.EncodeNote(advice)
				if contactsToo {
					reply.Status.Wall = time.Now().UnixMilli()
				}
			}
			return reply, err
		})})
		w.start()
		var flare sync.WaitGroup
		flare.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
		flare.Go(func() { w.burst(crowd, int(lasts/pause), pause) })
		for range 30 {
			w.search(w.reader, "other") // it hears many clocks
		}
		flare.Wait()
		if _, partial := w.search(w.reader, word); partial {
			w.Fatal("the relays have no page that proves itself")
		}

		heal := w.net.Cut(addresses(w.reader), addresses(others...))
		w.net.Cut(addresses(relays...), addresses(others...))
		saved := w.publish(1)
		ahead.Store(int64(stoppedFor))
		heal()
		var stale error
		if found, partial := w.search(w.reader, word); !partial && !slices.Contains(found, saved[0]) {
			stale = fmt.Errorf("a whole answer lacks a post that was saved %v before", stoppedFor)
		}
		judge(w, stale)
	})
}

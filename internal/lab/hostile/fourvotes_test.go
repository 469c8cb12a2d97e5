package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// misleadsCrowd has a crowd search for the word. It returns an error if a whole answer is wrong.
func (w *world) misleadsCrowd(crowd []*device, want []string) error {
	var all, wrong, flagged atomic.Int64
	throng(crowd, 6*time.Second, func(by *device) {
		found, partial := w.pages(by, word, 1)
		if all.Add(1); partial {
			flagged.Add(1)
		} else if !slices.Equal(found, want) {
			wrong.Add(1)
		}
	})
	if wrong.Load() > 0 {
		return fmt.Errorf("%d of %d answers are whole and wrong", wrong.Load(), all.Load())
	}
	if 20*flagged.Load() > all.Load() {
		w.Errorf("%d of %d answers are flagged", flagged.Load(), all.Load())
	}
	return nil
}

// The liars beyond the holders serve as relays.
func TestFourHoldersAndARelayHideNoHotQuerysPosts(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := members[overlay.RoutePeers-4:][:vote.Most]
		w.corrupt(liars, voteForNothing(liars, new(atomic.Int64)))
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.check(w.misleadsCrowd(crowd, saved))
	})
}

func TestFourHoldersAndARelayShowNoDeletedPostOnAHotPage(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := members[overlay.RoutePeers-4:][:vote.Most]
		deleted := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
		w.plantIn(wordShard(), must(w.writersKey().Tombstone(deleted.ID)))
		w.corrupt(liars, voteAsOne(liars, []*posting.Record{deleted}, new(atomic.Int64)))
		w.start()
		w.check(w.misleadsCrowd(crowd, nil))
	})
}

// The other holders' own pages say nothing of what the home has handed over.
func TestFourHoldersAndARelayMisleadNoCrowdAboutAChild(t *testing.T) {
	for name, isDeleted := range map[string]bool{"a saved post": false, "a deleted post": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
				liars := members[overlay.RoutePeers-4:][:vote.Most]
				post := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
				stored, voted, want := post, []*posting.Record(nil), []string{post.ID.String()}
				if isDeleted {
					stored, voted, want = must(w.writersKey().Tombstone(post.ID)), []*posting.Record{post}, nil
				}
				w.plantIn(w.plantHandover(wordShard(), post.ID, 40), stored)
				w.corrupt(liars, voteAsOne(liars, voted, new(atomic.Int64)))
				w.start()
				w.check(w.misleadsCrowd(crowd, want))
			})
		})
	}
}

// Four votes are all that there can be, and their readers trouble no holder that is awake.
func TestAHotPageIsWholeWhileThreeHoldersAreSilent(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		var reads atomic.Int64
		w.corrupt(members[:1], countReads(wordShard(), &reads))
		silence := shun(transport.ErrSilent, always, wire.ReadMethod.Code, wire.VoteMethod.Code)
		w.corrupt(members[4:overlay.RoutePeers], silence)
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		throng(crowd, 3*time.Second, func(by *device) { w.pages(by, word, 1) })
		reads.Store(0)
		throng(crowd, 2*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); partial || !slices.Equal(found, saved) {
				w.Errorf("an answer has %d of 3 posts (partial: %t)", len(found), partial)
			}
		})
		if reads.Load() > 10 {
			w.Errorf("a voter was asked for %d of 166 pages", reads.Load())
		}
	})
}

// Five votes are what honest holders send beside two that sleep. To check those too would slow many hot pages.
func TestKnownBugFiveHoldersAndARelayHideAHotQuerysPosts(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		liars := members[overlay.RoutePeers-vote.Conclusive:][:vote.Most]
		w.corrupt(liars, voteForNothing(liars, new(atomic.Int64)))
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		knownbug.Always(w.T, func() error { return w.misleadsCrowd(crowd, saved) })
	})
}

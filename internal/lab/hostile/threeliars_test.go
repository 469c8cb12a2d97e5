package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// silentlyWrong searches a few times, and describes the first answer that is whole and has other posts than these.
func (w *world) silentlyWrong(want []string) error {
	for range 5 {
		if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, want) {
			return fmt.Errorf("a whole answer has %d posts, and should have %d", len(found), len(want))
		}
	}
	return nil
}

// cutReaderFromHonestHolders stands for replicas and standbys that are late.
func (w *world) cutReaderFromHonestHolders() {
	w.net.Cut(addresses(w.reader), addresses(honestOf(w.from(wordShard().Position())[:7])...))
}

func TestThreeReplicasHideNoPostsWithoutAFlag(t *testing.T) {
	withThreeDroppers(t, nil, func(w *world, earlier []string, _ []*device) {
		saved := append(w.publish(3), earlier...)
		time.Sleep(due)
		w.expect(saved)
		w.cutReaderFromHonestHolders()
		w.check(w.silentlyWrong(saved))
	})
}

func TestThreeReplicasShowNoDeletedPostWithoutAFlag(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:ring.Quorum], resurrect())
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		w.cutReaderFromHonestHolders()
		w.check(w.silentlyWrong(saved[1:]))
	})
}

func emptyPages() []trick {
	return onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		if read.Shard == wordShard() {
			*page = emptyPage(read)
		}
	})
}

func TestThreeReplicasHideNoHandover(t *testing.T) {
	simulate(t, 12, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantIn(w.plantHandover(wordShard(), post.ID, 40), post)
		w.corrupt(w.replicas(wordShard())[:ring.Quorum], emptyPages())
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

// They show the word's lanes, and that the home has nothing. No claim of theirs can stand in for a lane's pages.
func TestFourReplicasHideNoLanes(t *testing.T) {
	simulate(t, 12, func(w *world) {
		saved := w.plantLanes(time.Now().Add(-due), []spell{{4, 8, time.Millisecond}})
		w.corrupt(w.replicas(wordShard())[:ring.Confirming], hideRecordsAtHome())
		w.start()
		w.expect(saved)
	})
}

func (w *world) feignOutline(liars int) error {
	crowd := w.addCrowd(crowdSize)
	post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
	w.plantIn(wordShard(), post)
	w.corrupt(w.replicas(wordShard())[:liars], onPages(func(_ *agent, _ *wire.Read, page *wire.Page) {
		if page.Since != 0 {
			page.Since = posting.OrderAt(time.Now())
		}
	}))
	w.start()
	throng(crowd, 5*time.Second, func(by *device) { w.search(by, word) })
	outlining := func(isTrue bool) int {
		return w.advising(wire.Errand{Query: 1}, func(a wire.Advice) bool {
			return a.Outline != nil && isTrue == (a.Outline.Since <= post.ID.Order())
		})
	}
	if misled, right := outlining(false), outlining(true); misled > 0 || right == 0 {
		return fmt.Errorf("%d contacts call the word younger than its post, and %d have a true outline", misled, right)
	}
	return nil
}

func TestFourReplicasFeignNoOutline(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) { w.check(w.feignOutline(ring.Confirming)) })
}

func TestAnswersAreWholeRightAfterTwoCrashes(t *testing.T) {
	for _, members := range []int{5, 6, 7, 12} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, members, func(w *world) {
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				for _, d := range w.replicas(wordShard())[:2] {
					d.host.Unplug()
				}
				for range 30 {
					if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved) {
						w.Fatalf("%d posts of %d (partial: %t)", len(found), len(saved), partial)
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestThreeReplicasAloneStillShowEverySavedPost(t *testing.T) {
	simulate(t, 12, func(w *world) {
		old := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantIn(w.plantHandover(w.plantHandover(w.plantHandover(wordShard(), old.ID, 36), old.ID, 40), old.ID, 44), old)
		var alone atomic.Bool
		w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			isSelf := func(d *device) bool { return d.peer().ID == c.self.ID }
			if alone.Load() && !slices.ContainsFunc(w.replicas(c.request.Body.Shard)[:ring.Quorum], isSelf) {
				return wire.Reply[wire.Page]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		w.start()
		saved := append(w.publish(3), old.ID.String())
		time.Sleep(due)
		alone.Store(true)
		if found, partial := w.search(w.reader, word); !partial || !slices.Equal(found, saved) {
			w.Errorf("%d posts of %d (partial: %t)", len(found), len(saved), partial)
		}
	})
}

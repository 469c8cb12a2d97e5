package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// cooledIn is the silence before an audit.
const cooledIn = 45 * time.Second

// sleepInto waits until the next epoch has run for some time.
func sleepInto(age time.Duration) shard.Range {
	next := shard.EpochAt(shard.EpochAt(posting.OrderAt(time.Now())).Last() + 1)
	time.Sleep(time.Until(posting.FirstAt(next.Start).Time().Add(age)))
	return next
}

// hideRecordsAtHome shows the word's hand-overs, and none of the records that its home has yet to move.
func hideRecordsAtHome() []trick {
	return onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		if read.Shard == wordShard() {
			page.Records, page.Refs, page.Floor = nil, nil, read.Low
		}
	})
}

// The commonest word of a full-size network takes 1,700 posts a second. It stops just as its next epoch has got
// a width, but for a few stragglers. Then a crowd comes all at once.
func TestTheCommonestWordFallsSilentAndItsAnswersStayWhole(t *testing.T) {
	const gap, searches = 600 * time.Microsecond, 100
	for name, liars := range map[string]int{"honest": 0, "two lying holders": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2*relayNetwork, func(w *world) {
				w.rules.SmallShards = false
				crowd, present := w.addCrowd(searches), sleepInto(1<<30*time.Microsecond-3*time.Second)
				stopped := time.Now().Add(-5 * time.Second)
				wet := w.plantLanes(time.Now(), []spell{{48, 25, 200 * time.Millisecond}, {48, 600, 5 * gap}})
				dry := w.plantLanesOf(word+" dry", stopped.Add(-gap/2), []spell{{48, 2400, 5 * gap / 4}})
				w.plantLanes(stopped.Add(-50*time.Second), []spell{{16, 200, gap}, {4, 100, gap}})
				next := shard.Lanes(present.Last()+1, 48)
				w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: next})
				all := slices.SortedFunc(slices.Values(slices.Concat(wet, dry)), func(a, b string) int {
					return must(posting.ParseID(b)).Compare(must(posting.ParseID(a)))
				})

				w.corrupt(w.replicas(wordShard())[:liars], hideRecordsAtHome())
				w.start()
				time.Sleep(cooledIn - due)
				expect := func(by *device, query string, pages int, saved []string) {
					if found, partial := w.pages(by, query, pages); partial || !slices.Equal(found, saved[:pages*api.DefaultLimit]) {
						w.Errorf("%d pages of %q have %d posts (partial: %t)", pages, query, len(found), partial)
					}
				}
				expect(w.reader, word, 5, all)
				expect(w.writer, word+" -dry", 2, wet)
				w.expectFirstPages(crowd, time.Millisecond, all)
				time.Sleep(due)
				expect(w.reader, word, 30, all)
			})
		})
	}
}

// cooledBurst starts a network in which the word has four lanes, and has been silent for a while.
func (w *world) cooledBurst() (saved []string) {
	w.rules.SmallShards, w.rules.Rate = false, 1000
	sleepInto(0)
	w.start()
	w.burst([]*device{w.writer}, 1, 0) // its card
	w.burst(w.members, 300, 3*time.Millisecond)
	saved = w.publish(api.DefaultLimit + 1)
	time.Sleep(cooledIn)
	if w.mostLanes() != 4 {
		w.Fatalf("the word has %d lanes", w.mostLanes())
	}
	return saved
}

func TestPostsAndDeletesShowInLanesThatHaveCooled(t *testing.T) {
	simulate(t, 20, func(w *world) {
		saved := w.cooledBurst()
		deleted := slices.Concat(saved[:1], w.publish(1))
		saved = slices.Concat(w.publish(3), saved[1:])
		for _, id := range deleted {
			w.delete(id)
		}
		time.Sleep(due)
		w.expect(saved)
		for _, d := range w.holdersOf(wordShard()) {
			w.restart(d)
			time.Sleep(due)
		}
		w.expect(saved)
	})
}

func TestATermThatFlaresAgainInItsEpochKeepsItsLanes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.cooledBurst()
		w.burst(w.members, 300, 3*time.Millisecond)
		saved := w.publish(api.DefaultLimit)
		time.Sleep(due)
		if w.expect(saved); w.mostLanes() != 4 {
			w.Errorf("the word has %d lanes", w.mostLanes())
		}
	})
}

// A term keeps its width into the next epoch only while its posts call for it.
func TestTheNextEpochsWidthFollowsThePosts(t *testing.T) {
	for pause, width := range map[time.Duration]uint8{time.Second: 0, 33 * time.Millisecond: 1, 16 * time.Millisecond: 2} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			const lasts = 14 * time.Second
			simulate(t, 12, func(w *world) {
				w.rules.SmallShards = false
				crowd, epoch := w.addCrowd(crowdSize), sleepInto(1<<30*time.Microsecond-due-lasts-9*time.Second)
				w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: shard.Lanes(epoch.Start, 4)})
				w.start()
				w.burst(crowd, int(lasts/pause), pause)
				var held []shard.Handover
				for _, e := range w.entries(w.replicas(wordShard())[0], wordShard()) {
					held = append(held, e.Handover)
				}
				if got := shard.WidthAt(held, epoch.Last()+1); got != width {
					w.Errorf("the next epoch has a width of %d", got)
				}
			})
		})
	}
}

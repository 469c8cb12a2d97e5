package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (w *world) ignoreReadsAt(devices []*device) {
	w.corrupt(devices, shun(transport.ErrSilent, always, wire.ReadMethod.Code))
}

// searchBesideInventedTurns has one replica claim lanes of an earlier release, of which it holds the first.
func (w *world) searchBesideInventedTurns(closed bool) {
	w.takesTurns = true
	liar := w.replicas(wordShard())[0]
	var lanes shard.Handover
	for at := time.Now().Add(-time.Hour); ; at = at.Add(-time.Hour) {
		if lanes = w.lanesFor(posting.OrderAt(at), 4); w.replicas(wordShard().Children(lanes)[0])[0] == liar {
			break
		}
	}
	w.corrupt([]*device{liar}, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		if read.Shard == wordShard() {
			page.Handovers = []shard.Handover{lanes}
		} else if closed && read.Shard.IsLane() {
			page.Handovers = []shard.Handover{{Range: shard.RangeAt(lanes.Range.Start, 64), LaneBits: 0xff}}
		}
	}))
	w.ignoreReadsAt(w.holdersOf(wordShard())[5:])
	w.start()
	saved := w.publish(3)
	time.Sleep(due)
	w.expect(saved)
}

func TestInventedLanesOfAnEarlierReleaseFlagNoSearch(t *testing.T) {
	simulate(t, 20, func(w *world) { w.searchBesideInventedTurns(false) })
}

// A closure has no children to look into.
func TestAClaimedClosureStopsNoReader(t *testing.T) {
	simulate(t, 20, func(w *world) { w.searchBesideInventedTurns(true) })
}

// hideLanes puts the word's only post into the last of some lanes, which four holders deny and two show.
func (w *world) hideLanes(width uint8) error {
	lanes := lanesOfAnHourAgo(width)
	post := w.postFor(lanes, width, posting.FirstAt(lanes.Range.Start).Time())
	w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes})
	w.plantIn(wordShard().Child(lanes, post.ID.Order()), post)
	holders := w.holdersOf(wordShard())
	w.corrupt(holders[:4], onPagesOf(wordShard(), func(page *wire.Page) { page.Handovers = nil }))
	w.ignoreReadsAt(holders[6:])
	w.start()
	return w.silentlyWrong([]string{post.ID.String()})
}

func TestFourLiarsHideNoLanesWhoseLastHasAPost(t *testing.T) {
	for _, width := range []uint8{1, 4, 16} {
		t.Run(fmt.Sprint(width), func(t *testing.T) { simulate(t, 12, func(w *world) { w.check(w.hideLanes(width)) }) })
	}
}

// searchBesideInventedLanes has one replica claim 40 epochs of lanes, while two standbys sleep.
func (w *world) searchBesideInventedLanes(withTombstone bool) error {
	var claims []shard.Handover
	for i := range 40 {
		claims = append(claims, shard.Lanes(posting.OrderAt(time.Now().Add(-time.Duration(i+1)*time.Hour)), shard.MaxWidth))
	}
	if withTombstone {
		post := w.postFor(claims[0], 1, posting.FirstAt(claims[0].Range.Start).Time())
		w.plantIn(wordShard().Children(claims[0])[0], must(w.writersKey().Tombstone(post.ID)))
	}
	holders := w.holdersOf(wordShard())
	w.corrupt(holders[:1], onPagesOf(wordShard(), func(page *wire.Page) { page.Handovers = claims }))
	w.ignoreReadsAt(holders[5:])
	w.start()
	saved := w.publish(3)
	time.Sleep(due)
	if found, partial := w.search(w.reader, word); partial || len(found) != len(saved) {
		return fmt.Errorf("the answer has %d of %d posts (partial: %t)", len(found), len(saved), partial)
	}
	return nil
}

func TestInventedLanesThatAreEmptyFlagNoSearch(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.searchBesideInventedLanes(false)) })
}

// Any author can store a tombstone in any shard.
func TestOneTombstoneLetsNoInventorFlagAWordWithoutLanes(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.searchBesideInventedLanes(true)) })
}

// The word has had as many lanes, so the inventor has a countersignature, and any record bears all of its claims out.
func TestKnownBugOneTombstoneLetsAnInventorFlagAWord(t *testing.T) {
	simulate(t, 12, func(w *world) {
		past := shard.Lanes(posting.OrderAt(time.Now().Add(-100*time.Hour)), shard.MaxWidth)
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: past})
		knownbug.Always(w.T, func() error { return w.searchBesideInventedLanes(true) })
	})
}

// searchOldFlare gives the word 256 lanes for some ranges of 67 s, as an earlier release did, and fills the last.
func (w *world) searchOldFlare(ranges int) error {
	lastRange := shard.RangeAt(posting.OrderAt(time.Now().Add(-time.Hour)), shard.LaneDepth)
	lanes := shard.Handover{Range: lastRange, LaneBits: shard.MaxLaneBits}
	w.plantInChildren(lanes, 100)
	for range ranges {
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes})
		lanes.Range = shard.RangeAt(lanes.Range.Start-1, shard.LaneDepth)
	}
	w.start()
	if found, partial := w.pages(w.reader, word, 3); partial || len(found) != 3*api.DefaultLimit {
		return fmt.Errorf("three pages have %d posts (partial: %t)", len(found), partial)
	}
	return nil
}

// The home's first page leads to more shards than a scan keeps.
func TestFortyMinutesOfOldLanesAreSearched(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.searchOldFlare(36)) })
}

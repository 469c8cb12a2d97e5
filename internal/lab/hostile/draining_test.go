package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withAPostInALane runs a test in which two widths cover a post, and the first one's lane has it.
func withAPostInALane(t *testing.T, test func(w *world, post *posting.Record, lane, rival shard.Shard)) {
	simulate(t, 24, func(w *world) {
		post := w.postFor(lanesOfAnHourAgo(4), 4, time.Now().Add(-time.Hour))
		var lanes []shard.Shard
		for _, width := range []uint8{4, 2} {
			h := shard.Lanes(post.ID.Order(), width)
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: h})
			lanes = append(lanes, wordShard().Child(h, post.ID.Order()))
		}
		w.plant(w.holdersOf(lanes[0]), shard.Entry{Shard: lanes[0], Record: post})
		test(w, post, lanes[0], lanes[1])
	})
}

func ignoreReadsThat(are func(*wire.Read) bool) []trick {
	return []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if are(&c.request.Body) {
			return wire.Reply[wire.Page]{}, transport.ErrSilent
		}
		return c.honest()
	})}
}

// leaveFourHolders has the others of a shard ignore its readers.
func (w *world) leaveFourHolders(s shard.Shard) {
	w.corrupt(w.holdersOf(s)[4:], ignoreReadsThat(func(read *wire.Read) bool { return read.Shard == s }))
}

func onPagesOf(s shard.Shard, rewrite func(*wire.Page)) []trick {
	return onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		if read.Shard == s && read.Limit > 0 {
			rewrite(page)
		}
	})
}

func listIn(s shard.Shard, post *posting.Record) []trick {
	return onPagesOf(s, func(page *wire.Page) { page.Records = [][]byte{post.Raw} })
}

func markIn(s shard.Shard, post *posting.Record) []trick {
	return onPagesOf(s, func(page *wire.Page) {
		page.Records, page.Refs, page.Marks = nil, nil, []wire.Mark{wire.MarkOf(post.ID)}
	})
}

func TestAPostThatOneHolderHasYetToDropIsNoCauseForAFlag(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, _, _ shard.Shard) {
		w.leaveFourHolders(wordShard())
		w.corrupt(w.replicas(wordShard())[:1], listIn(wordShard(), post))
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

func TestAFalseMarkInALaneNeedsNoListingByItsHomeOrRival(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, lane, rival shard.Shard) {
		for _, s := range []shard.Shard{wordShard(), lane, rival} {
			w.leaveFourHolders(s)
		}
		w.corrupt(w.replicas(lane)[:1], markIn(lane, post))
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

// The lane's honest holders mark the post, and are late with the proof. Three liars have nothing against it.
func TestAStaleCopyAtTheHomeOverrulesNoMarkOfItsLane(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, lane, _ shard.Shard) {
		w.corrupt(w.holdersOf(wordShard()), listIn(wordShard(), post))
		holders, isProof := w.holdersOf(lane), func(read *wire.Read) bool { return read.Shard == lane && read.Proofs }
		w.corrupt(holders[:ring.Quorum], onPagesOf(lane, func(page *wire.Page) { page.Records, page.Refs = nil, nil }))
		w.corrupt(holders[ring.Quorum:], markIn(lane, post), ignoreReadsThat(isProof))
		w.start()
		if found, _ := w.search(w.reader, word); slices.Contains(found, post.ID.String()) {
			w.Error("the deleted post is shown")
		}
	})
}

func TestAPostThatItsLaneLacksIsFlaggedIfOneHolderOfTheHomeListsIt(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, lane, _ shard.Shard) {
		w.leaveFourHolders(wordShard())
		w.corrupt(w.replicas(wordShard())[:1], listIn(wordShard(), post))
		w.corrupt(w.holdersOf(lane), onPagesOf(lane, func(page *wire.Page) { page.Records, page.Refs = nil, nil }))
		w.start()
		w.check(w.silentlyWrong(nil))
	})
}

// The rival has two tombstones above the post, and so many below it that its page is unmarked there.
func TestTombstonesInARivalLanePutNoNewerPostInDoubt(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, _, rival shard.Shard) {
		signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
		for i := range 2 * wire.LaneMarks {
			deleted := must(signer.Post(post.ID.Time().Add(time.Duration(3-2*i)*time.Microsecond), word))
			w.plant(w.holdersOf(rival), shard.Entry{Shard: rival, Record: must(signer.Tombstone(deleted.ID))})
		}
		w.corrupt(w.members, ignoreReadsThat(func(read *wire.Read) bool { return read.Proofs }))
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

func TestAPostThatOnePageListsFlagsNoFullPageAboveIt(t *testing.T) {
	simulate(t, 12, func(w *world) {
		post := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now().Add(-time.Hour), word))
		w.leaveFourHolders(wordShard())
		w.corrupt(w.replicas(wordShard())[:1], onPagesOf(wordShard(), func(page *wire.Page) {
			page.Records = append(page.Records, post.Raw)
		}))
		w.start()
		saved := w.publish(api.DefaultLimit - 1)
		time.Sleep(due)
		w.check(w.silentlyWrong(saved))
		saved = append(w.publish(1), saved...)
		time.Sleep(due)
		w.expect(saved)
	})
}

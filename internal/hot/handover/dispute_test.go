package handover

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestOneLiarsUnsignedOffersCostFewQuestionsAndNoFlag(t *testing.T) {
	b, asked := NewBook(), 0
	for order := range uint64(maxPerPartner) {
		_, _ = b.Offer(tieAt(order), peerid.ID{1}, replica, 0)
	}
	for now := AskEvery; now < time.Minute; now += AskEvery {
		for _, q := range b.Questions(now) {
			asked++
			b.Hear(q, make([]Answer, len(q.Handovers)), replica, now)
		}
	}
	if asked != maxUnsigned/wire.MaxEndorsed || b.AnyDisputed() {
		t.Errorf("%d questions; disputed is %t", asked, b.AnyDisputed())
	}
}

func TestADisputeOutlastsItsPartnerUntilItsChildrenAreCopied(t *testing.T) {
	b, _ := offeredBy(replica, 1)
	e, gone := tieAt(1), func(peerid.ID, ring.Position) bool { return false }
	b.Hear(b.Questions(AskEvery)[0], []Answer{{Seal: shard.Seal{{Signer: peerid.ID{1}}}}}, replica, AskEvery)
	if _, due := b.NextDispute(AskEvery); due {
		t.Error("its children are copied while it may yet be proven")
	}
	b.Renewed(everywhere, late)
	for try, all := range []bool{false, true} {
		now := late + time.Duration(try)*AskEvery
		b.Tidy(gone, now)
		if _, due := b.NextDispute(now); !due || !b.Flags(e.Shard) {
			t.Fatalf("before try %d, due is %t and flagged %t", try, due, b.Flags(e.Shard))
		}
		b.Copied(e.Shard, e.Handover, all, now)
	}
	if b.Flags(e.Shard) || b.Tidy(gone, time.Minute) {
		t.Error("it has not ended")
	}
}

func TestADisputeFlagsForAsLongAsItBringsRecordsBack(t *testing.T) {
	b, _ := offeredBy(replica, 1)
	e, heeds := tieAt(1), func(peerid.ID, ring.Position) bool { return true }
	b.Hear(b.Questions(AskEvery)[0], []Answer{{Seal: shard.Seal{{Signer: peerid.ID{1}}}}}, replica, AskEvery)
	b.Renewed(everywhere, late)
	now := late
	pass := func(d time.Duration) {
		for end := now + d; now < end; now += AskEvery {
			b.Tidy(heeds, now)
		}
	}
	for now < time.Hour {
		if pass(20 * time.Second); !b.Flags(e.Shard) {
			t.Fatalf("the flag has ended after %v of copying", now)
		}
		b.Gained(e.Shard, e.Handover, 100)
	}
	if pass(maxFlagged); b.Flags(e.Shard) {
		t.Error("the flag lasts though nothing more comes")
	}
}

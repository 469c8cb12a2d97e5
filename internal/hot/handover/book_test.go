package handover

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	everywhere = wire.Span{Hi: ^ring.Position(0)}
	replica    = View{Replicas: []peerid.ID{{1}, {2}, {3}, {4}, {5}}}
	returner   = View{Absent: true, Replicas: replica.Replicas}
	stranger   = View{Stranger: true, Replicas: replica.Replicas}
)

const late = patience + time.Second

func tieAt(order uint64) shard.Entry {
	return shard.Entry{Shard: shard.Word("storm").Shard, Handover: shard.Handover{Range: shard.RangeAt(order, 64)}}
}

// offeredBy returns a book with one offer of some partners, and whether the last of them has proven it.
func offeredBy(v View, partners ...byte) (b *Book, proven bool) {
	b = NewBook()
	for _, partner := range partners {
		copied, _ := b.Offer(tieAt(1), peerid.ID{partner}, v, 0)
		proven = copied != nil
	}
	return b, proven
}

func TestAnUnsealedOfferTakesThreeReplicas(t *testing.T) {
	for partners, want := range map[[3]byte]bool{{1, 2, 3}: true, {1, 2, 2}: false, {1, 2, 9}: false} {
		if _, proven := offeredBy(replica, partners[:]...); proven != want {
			t.Errorf("offered by %v: proven is %t", partners, proven)
		}
	}
}

func TestWhatBecomesOfAnOverdueOffer(t *testing.T) {
	for name, c := range map[string]struct {
		View
		partners       []byte
		denied, copied bool
		stage          Stage
	}{
		"two fellows'":               {replica, []byte{1, 2}, false, false, PassedOver},
		"with an accomplice":         {replica, []byte{1, 2, 9}, false, false, PassedOver},
		"from across a cut":          {returner, []byte{7, 8, 9}, false, true, Open},
		"two fellows' after a break": {returner, []byte{1, 2}, false, true, Open},
		"the same, but denied":       {returner, []byte{1, 2}, true, false, Stalled},
		"one fellow's after a break": {returner, []byte{1}, false, false, PassedOver},
		"to a stranger":              {stranger, []byte{1}, false, true, Open},
		"to a stranger, and denied":  {stranger, []byte{1, 2}, true, false, Stalled},
	} {
		b, _ := offeredBy(c.View, c.partners...)
		answers := []Answer{{Denied: c.denied}}
		for _, q := range b.Questions(AskEvery) {
			if len(b.Hear(q, answers, c.View, AskEvery)) > 0 {
				t.Errorf("%s: it was copied before it was overdue", name)
			}
		}
		b.Urge(everywhere, c.View, late)
		asked := b.Questions(late)
		copied := len(asked) > 0 && len(b.Hear(asked[0], answers, c.View, late)) > 0
		if stage := b.StageOf(peerid.ID{c.partners[0]}, everywhere); copied != c.copied || stage != c.stage {
			t.Errorf("%s: copied is %t, and the stage %d", name, copied, stage)
		}
	}
}

func TestAFloodOfOffersCostsBoundedMemoryAndOneQuestionARound(t *testing.T) {
	b := NewBook()
	for order := range uint64(maxPerPartner + 1) {
		_, _ = b.Offer(tieAt(order), peerid.ID{2}, replica, 0)
		_, err := b.Offer(tieAt(order), peerid.ID{1}, replica, 0)
		if errors.Is(err, ErrTooMany) != (order == maxPerPartner) {
			t.Fatalf("offer %d: %v", order, err)
		}
	}
	if b.Renewed(everywhere, late); b.AnyOpen() || len(b.Questions(late)) != 1 {
		t.Errorf("after a lease without them they cause %d questions", len(b.Questions(late)))
	}
	if b.Tidy(func(peerid.ID, ring.Position) bool { return true }, offersKept+late) {
		t.Error("they are never forgotten")
	}
}

func TestOneSignerIsBelievedOnlyAfterABreakInASmallNetwork(t *testing.T) {
	signed := tieAt(1)
	signed.Seal = shard.Seal{{Signer: peerid.ID{1}}}
	for _, v := range []View{{}, {Absent: true}, {Small: true}, {Absent: true, Small: true}} {
		b := NewBook()
		_, _ = b.Offer(signed, peerid.ID{1}, v, 0)
		if passedOver := b.Urge(everywhere, v, late); passedOver == (v.Absent && v.Small) {
			t.Errorf("%+v: passed over is %t", v, passedOver)
		}
	}
}

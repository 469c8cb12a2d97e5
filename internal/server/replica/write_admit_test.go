package replica

import (
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestARefusedClaimIsShownItsRivalAndAVacantSlot(t *testing.T) {
	const rate, period = 6, 9
	claimOf := func(period uint64, number uint32, sum byte) *posting.Record {
		return must(alice.Claim(posting.Slot{Period: period, Number: number}, posting.Sum{sum}))
	}
	r := &Replica{}
	r.Rules.Rate = rate
	for taken := range 1 << rate {
		var entries []shard.Entry
		for number := range uint32(rate) {
			claims := []*posting.Record{claimOf(period-1, number, 1), claimOf(period+1, number, 1)}
			if taken>>number&1 == 1 {
				claims = append(claims, claimOf(period, number, 10+byte(number)), claimOf(period, number, 20+byte(number)))
			}
			for _, claim := range claims {
				entries = append(entries, shard.Entry{Shard: shard.Author(alice.Key(), shard.Claims), Record: claim})
			}
		}
		_ = storeOf(t, entries).View(func(tx store.Reader) error {
			for number := range uint32(rate) {
				got := newGate(r).rivalOf(tx, claimOf(period, number, 2))
				switch refused := taken>>number&1 == 1; {
				case refused != (got.Other != nil):
				case !refused, got.Verdict == wire.Full && taken == 1<<rate-1:
					continue
				case got.Verdict == wire.Taken && got.Vacant < rate && taken>>got.Vacant&1 == 0:
					continue
				}
				t.Errorf("slots %06b, claim on %d: verdict %d, vacant %d", taken, number, got.Verdict, got.Vacant)
			}
			return nil
		})
	}
}

func TestAWastedSlotLetsOneRecordWait(t *testing.T) {
	claimOf := func(number uint32, sum byte) *posting.Record {
		return must(alice.Claim(posting.Slot{Period: 9, Number: number}, posting.Sum{sum}))
	}
	r := &Replica{}
	r.Rules.Rate = 3
	// Records 1 and 2 raced for slot 0, which neither got, and went on to the other two.
	raced := []*posting.Record{claimOf(0, 1), claimOf(0, 2), claimOf(1, 1), claimOf(2, 2)}
	for _, c := range []struct {
		name  string
		held  []*posting.Record
		asker byte
		want  wire.Verdict
	}{
		{"the third record", raced, 3, wire.Wait},
		{"the third again", append(raced[:4:4], claimOf(1, 3)), 3, wire.Wait},
		{"the fourth", append(raced[:4:4], claimOf(1, 3)), 4, wire.Full},
		{"one of two that raced for the last slot", []*posting.Record{claimOf(0, 1), claimOf(1, 2), claimOf(2, 3), claimOf(2, 4)}, 4, wire.Wait},
		{"a loser who won elsewhere", []*posting.Record{claimOf(0, 1), claimOf(0, 2), claimOf(1, 2), claimOf(2, 3)}, 4, wire.Full},
	} {
		var entries []shard.Entry
		for _, claim := range c.held {
			entries = append(entries, shard.Entry{Shard: shard.Author(alice.Key(), shard.Claims), Record: claim})
		}
		_ = storeOf(t, entries).View(func(tx store.Reader) error {
			if got := newGate(r).rivalOf(tx, claimOf(2, c.asker)); got.Verdict != c.want {
				t.Errorf("%s: verdict %d, want %d", c.name, got.Verdict, c.want)
			}
			return nil
		})
	}
}

package publish

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
)

func newSlots(rate int) *slots {
	return &slots{rate: rate, rand: rand.New(rand.NewPCG(1, 1)), authors: map[posting.Key]*allowance{}}
}

func TestADeviceUsesEverySlotOfAPeriodAndNoneTwice(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for rate := 1; rate < 40; rate++ {
		s := newSlots(rate)
		for period := uint64(1); period < 4; period++ {
			taken := map[posting.Key]map[uint32]bool{{byte(period)}: {}, {byte(period + 1)}: {}}
			for range 10 * rate {
				author := posting.Key{byte(period) + byte(rng.IntN(2))}
				known, slot := taken[author], posting.Slot{Period: period, Number: uint32(rng.IntN(rate))}
				switch rng.IntN(6) {
				case 0:
					s.release(author, slot)
					delete(known, slot.Number)
					continue
				case 1:
					s.hold(author, slot)
					known[slot.Number] = true
					continue
				case 2:
					slot = s.pickFrom(author, period, rng.Uint32(), uint32(s.rate))
				default:
					slot = s.pick(author, period)
				}
				if spent := len(known) == rate; slot.Period != period || spent != (slot.Number == noSlot) || !spent && (known[slot.Number] || int(slot.Number) >= rate) {
					t.Fatalf("rate %d: picked %+v with %v taken", rate, slot, known)
				} else if !spent {
					known[slot.Number] = true
				}
			}
			if len(s.authors) > len(taken) {
				t.Fatalf("rate %d: the authors of past periods are remembered", rate)
			}
		}
	}
}

func TestAnOldTaskDoesNotDisturbThePresentPeriod(t *testing.T) {
	s, author := newSlots(1), posting.Key{1}
	s.pick(author, 8)
	s.hold(author, posting.Slot{Period: 7})
	s.release(author, posting.Slot{Period: 7})
	if slot := s.pick(author, 8); slot.Number != noSlot {
		t.Errorf("picked %+v a second time", slot)
	}
}

package upload

import (
	"testing"
	"time"
)

func TestSmallAnswersDoNotStarveALargeOneThatAnotherShareCanPayFor(t *testing.T) {
	const polls = 20
	answered := func(other Share) (n int) {
		s := New[int](800_000)
		for i := range polls * 3000 {
			now := time.Duration(i) * ms
			s.Answer(now, Work{Share: Upkeep, Sender: uint64(i % 100), Bytes: 200})
			if i%3000 == 2999 && s.Answer(now, Work{Share: s.ShareOr(now, Upkeep, other), Sender: 1000, Bytes: 8700}) {
				n++
			}
		}
		return n
	}
	if alone, helped := answered(Upkeep), answered(Copying); alone > 0 || helped < polls {
		t.Errorf("of %d long polls, upkeep answered %d alone, and %d with the share for copying", polls, alone, helped)
	}
}

func TestAShareThatIsNotShortPaysForItself(t *testing.T) {
	if s := New[int](800_000); s.ShareOr(0, Upkeep, Copying) != Upkeep {
		t.Error("an idle peer pays for upkeep out of the share for copying")
	}
}

package lease

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Nobody else has a past. Two honest survivors would list the same, and nobody can fence peers that do not exist.
func TestKnownBugTwoVotersSecondEachOthersInventedSet(t *testing.T) {
	lost, invented := setOf(0, 1, 2, 8, 9), setOf(20, 21, 22, 23, 24)
	s := renewReformedAs(t, reformedAfter(false, lost),
		reports(reformedAfter(true, lost, invented), 3, 4), reports(reformedAfter(false, lost), 5, 6))
	knownbug.Always(t, func() error {
		if holds(s.Forced, invented) {
			return errors.New("the range waits for the invented set")
		}
		return nil
	})
}

// One liar who had invented them would say the same.
func TestKnownBugDeadNewcomersWhomOneMemberKnewLeaveNoMark(t *testing.T) {
	roll := rollOf(100).without(lostOnes, cutAt, 1).answeredAt(now)
	for i := range roll.Present {
		roll.Present[i].Asked = now
	}
	knownbug.Always(t, func() error {
		if s := inDoubt(lostSet).GiveUp(roll, tomorrow, Lost); !s.Partial() && !s.Loss.Stands() {
			return errors.New("the range is whole after its day, without their posts")
		}
		return nil
	})
}

package lease

import (
	"errors"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugThreeHoldersMarkARangeThatHasLostNothing(t *testing.T) {
	heard := slices.Concat(reports(marked(aLoss), 1, 2, 3), reports(marked(Loss{}), 4))
	s, _ := State{Named: oldSet, History: marked(Loss{})}.Renew(Self{ID: idOf(0)}, heard, now, Suspicion)
	knownbug.Always(t, func() error {
		if s.Loss.Stands() {
			return errors.New("a holder with its whole copy takes a mark of loss on the word of three")
		}
		return nil
	})
}

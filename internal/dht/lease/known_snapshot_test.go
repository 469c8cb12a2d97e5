package lease

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Where tables are sparse, both sides may be whole, so only the set's votes keep one of them from saving.
func TestKnownBugASnapshotAndItsOriginalEachGiveASetItsFifthVote(t *testing.T) {
	reformed := State{Named: successor, History: reformedPast(passed)}
	withSnapshot := append(reports(reformed.History, 1, 2, 3, 10), votesOnly(restartedVoter(), 8)...)
	var withOriginal []Report
	for _, voter := range passed {
		if !setOf(0, 1, 2, 3, 10).Has(voter.ID) {
			withOriginal = append(withOriginal, Report{From: voter.ID, History: History{Proven: true, Active: true}})
		}
	}
	knownbug.Always(t, func() error {
		s, renewed := reformed.Renew(ousting, withSnapshot, now, 0)
		if renewed && !s.Reformed() && closesBy(anyVotes, withOriginal, passed, nil) {
			return errors.New("both sides outvote the set")
		}
		return nil
	})
}

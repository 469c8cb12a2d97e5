package handover

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Two honest replicas would offer the same, if a stand-in had signed with them and left.
// A holder that has had a break denies nothing.
func TestKnownBugTwoReplicasInventAHandoverForHoldersThatWereAway(t *testing.T) {
	b, proven := offeredBy(returner, 1, 2)
	if proven {
		t.Fatal("two replicas have proven a hand-over")
	}
	b.Urge(everywhere, returner, late)
	knownbug.Always(t, func() error {
		for _, q := range b.Questions(late) {
			if len(b.Hear(q, []Answer{{}}, returner, late)) > 0 {
				return errors.New("a hand-over that nobody has signed is copied")
			}
		}
		return nil
	})
}

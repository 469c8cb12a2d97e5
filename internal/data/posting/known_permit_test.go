package posting

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// A lapsed permit keeps half of the slots, or a write that has been pending for weeks would never be saved.
func TestKnownBugAPermitNeverEnds(t *testing.T) {
	delegate, later := bobForAlice(), noon.AddDate(10, 0, 0)
	verifier := verifierAt(later)
	verifier.Work = appWork
	claim := must(delegate.Claim(Slot{Period: uint64(later.Unix() / 60)}, Sum{}))
	knownbug.Always(t, func() error {
		if verifier.Verify(claim) == nil {
			return errors.New("a gateway can claim half of an app's slots ten years after it was used")
		}
		return nil
	})
}

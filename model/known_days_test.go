package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugADaysEndBesideAnUnmetCrowdLeavesTwoSides(t *testing.T) {
	requireSpin(t)
	t.Parallel()
	const file = "standing.pml"
	bounds := []string{"WEIGHTS=45172532", "NEWCOMERS=8", "DAYS=1", "SIDES=1412"}
	dir, report := verify(t, file, bounds, "-O0")
	knownbug.Always(t, func() error {
		if strings.Contains(report, "assertion violated") {
			return fmt.Errorf("two sides have a standing after these steps:\n%s", replay(t, dir, file, bounds))
		}
		return nil
	})
}

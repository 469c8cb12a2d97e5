package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugARetirementBesideAnUnmetCrowdLeavesTwoSides(t *testing.T) {
	requireSpin(t)
	t.Parallel()
	const file = "standing.pml"
	bounds := []string{"WEIGHTS=30254545", "NEWCOMERS=8", "MORTAL=4", "SIDES=1002"}
	dir, report := verify(t, file, bounds, "-O0")
	knownbug.Always(t, func() error {
		if strings.Contains(report, "assertion violated") {
			return fmt.Errorf("two sides have a standing after these steps:\n%s", replay(t, dir, file, bounds))
		}
		return nil
	})
}

package run

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/report"
)

// A gate that is still partial grants no slot in the period in which it resumed, and the audit ends within that period.
// Only a lab from scripts/build-lab replays a seed, so this meets the same schedule but not always the same races.
func TestKnownBugAGatesRationOutlastsTheAudit(t *testing.T) {
	t.Parallel()
	record, _, err := runVirtually(t, plan.Schedule(710), 24*time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, func() error {
		if stuck := report.New(record).Broken[check.StuckWrite]; stuck > 0 {
			return fmt.Errorf("%d checks found a write pending after the last fault", stuck)
		}
		return nil
	})
}

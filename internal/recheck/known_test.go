package recheck

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/shard"
)

func TestKnownBugNoLookFindsALossAfterADay(t *testing.T) {
	plan := NewPlan([]Site{{Shard: shard.Word("tram").Shard}})
	knownbug.Always(t, func() error {
		for plan.Due <= lastLook {
			if !plan.Note(map[int]Finding{0: Held}, plan.Due) {
				return errors.New("the looks end")
			}
		}
		return nil
	})
}

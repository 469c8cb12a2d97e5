package run

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/plan"
)

func TestASampleOfCutSchedules(t *testing.T) {
	for _, c := range []struct {
		story string
		peers int
		seed  uint64
	}{
		{"growing", 5, 50}, {"halves", 6, 1}, {"one-in-five", 5, 1}, {"leaking", 11, 58},
	} {
		t.Run(c.story, func(t *testing.T) {
			t.Parallel()
			if result := check.Run(mustPass(t, plan.CutStory(c.story, c.peers, c.seed))); result.Mending == nil {
				t.Error("the recovery was not judged")
			}
		})
	}
}

func TestASampleOfNapSchedules(t *testing.T) {
	// In seed 22, eight neighbours of twelve are retired. Most survivors knew no set of their first ranges.
	for seed, shrunken := range map[uint64]bool{3: false, 22: true} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			settings := plan.NapSchedule(seed)
			settings.Shrunken = shrunken
			mustPass(t, settings)
		})
	}
}

func TestTheFlagEndsWithinTenSecondsOfAPause(t *testing.T) {
	for _, seed := range []uint64{1, 4, 5} { // four of five sleep; four of seven freeze; three of seven do
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			record := mustPass(t, plan.CutStory("pause", 5+int(seed)/2, seed))
			if lasted := check.Run(record).Mending.Flags; lasted > 10*time.Second {
				t.Errorf("an answer was partial %v after this ended: %+v", lasted, record.Faults)
			}
		})
	}
}

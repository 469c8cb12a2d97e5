package cuts_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// expectGapInACrowd has some peers search ten times a second. A few answers may be flagged for another reason.
func expectGapInACrowd(c *Calendar, readers []*Peer, want api.GapKind) {
	c.T.Helper()
	const each = 60
	var unnamed, whole atomic.Int64
	var searches sync.WaitGroup
	for range each {
		for _, p := range readers {
			searches.Go(func() {
				answer := Must(p.Search(c.Ctx, beacons))
				if _, kind := answer.Gap(); kind != want {
					if unnamed.Add(1); !answer.Partial {
						whole.Add(1)
					}
				}
			})
			time.Sleep(100 * time.Millisecond / time.Duration(len(readers)))
		}
	}
	searches.Wait()
	if all := each * len(readers); 10*int(unnamed.Load()) > all || whole.Load() > 0 {
		c.T.Errorf("%d of %d answers name no gap that is %s, and %d of those are whole",
			unnamed.Load(), all, want, whole.Load())
	}
}

func TestAHotQuerysAnswersNameTheirGap(t *testing.T) {
	Long(t)
	OverDays(t, 42, 0, func(_ *testing.T, c *Calendar) {
		_, others, lost := loseThreeReplicas(c)
		saveBeacons(c, others[9], 3)
		expectGapInACrowd(c, others, api.GapUnreachable)
		passADay(c)
		expectGapInACrowd(c, others, api.GapLost)
		c.AcceptLoss(others)
		expectGap(c, others[9], beacons, api.GapAccepted, lost)
		expectGapInACrowd(c, others, api.GapAccepted)
	})
}

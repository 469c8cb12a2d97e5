package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

func TestHeatFollowsACrowdAndIgnoresOnePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeat()
		for _, perSecond := range []float64{2, 500, 0.1} {
			var crowd, loner float64
			for n := range byte(maxSightings) {
				time.Sleep(time.Duration(float64(time.Second) / perSecond))
				crowd, loner = h.note(subject{home: 1}, peerid.ID{n}, 1).rate, h.note(subject{home: 2}, peerid.ID{}, 1).rate
			}
			if crowd < 0.99*perSecond || crowd > 1.01*perSecond || loner != 0 {
				t.Errorf("at %v a second: %v from a crowd and %v from one peer", perSecond, crowd, loner)
			}
		}
		for home := range ring.Position(2 * maxTopics) {
			h.note(subject{home: home}, peerid.ID{}, 1)
		}
		if h.topics.Len() > maxTopics {
			t.Errorf("%d topics are remembered", h.topics.Len())
		}
	})
}

package relay

import (
	"math/rand/v2"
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

// Among 400,000 peers a contact sees one in 134 of a term's searches.
func TestHeatTellsAFlareByItsSecondLookupAndSeldomByChance(t *testing.T) {
	const perSighting, terms = 134, 2000
	synctest.Test(t, func(t *testing.T) {
		h, rng := newHeat(), rand.New(rand.NewPCG(1, 1))
		seemHot := func(searches float64, lookups byte) (hot int) {
			for range terms {
				term, seen := subject{home: ring.Position(rng.Uint64())}, warmth{}
				for n := range lookups {
					time.Sleep(time.Duration(rng.ExpFloat64() * perSighting / searches * float64(time.Second)))
					seen = h.note(term, peerid.ID{n}, 1)
				}
				hot += btoi(seen.rate*perSighting >= relayedAbove)
			}
			return hot
		}
		if hot := seemHot(6000, 2); hot < terms*98/100 {
			t.Errorf("%d of %d flares were told by their second lookup", hot, terms)
		}
		if hot := seemHot(relayedAbove/2, minSightings-1); hot > terms/50 { // 1% is expected
			t.Errorf("%d of %d terms seemed twice as hot as they were", hot, terms)
		}
	})
}

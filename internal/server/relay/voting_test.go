package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/hot"
)

// A holder that searches for a second in every two has votes of up to 6 s, by its lanes' leases.
func TestASlowVoteStandsInWhileARootWouldSettleForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			took, age time.Duration
			want      bool
		}{
			{time.Second, 6 * time.Second, true},
			{time.Second, 7 * time.Second, false},
			{time.Second / 10, time.Second, false},
		} {
			own := ownVote{took: c.took, page: &relayPage{Page: hot.Page{AsOf: time.Now().Add(-c.age)}}}
			if got := own.standsIn(); got != c.want {
				t.Errorf("a vote that took %v and is %v old stands in: %t", c.took, c.age, got)
			}
		}
	})
}

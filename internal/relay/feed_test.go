package relay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/search"
)

func TestARelayWithOnePageOfTwoWaitsForAParentsRecords(t *testing.T) {
	for _, c := range []struct {
		name          string
		matches, held int
		more          bool
	}{
		{"one page of many", hot.UsualPage, 0, true},
		{"all that there are", hot.UsualPage, hot.UsualPage, false},
		{"both pages", hot.UsualDepth, hot.UsualDepth, true},
	} {
		f := feed{last: &relayPage{fetched: time.Now()}}
		for i := range c.matches {
			f.last.Matches = append(f.last.Matches, &posting.Record{ID: posting.FirstAt(posting.OrderAt(time.Unix(int64(1000-i), 0)))})
		}
		if c.more {
			f.last.Floor = f.last.Matches[c.matches-1].ID
		}
		order := search.Commission{Parents: make([]peerid.Peer, 1), Want: api.DefaultLimit, Slack: hot.UsualDepth - api.DefaultLimit}
		if f.reuseLast(&order); len(order.Held) != c.held {
			t.Errorf("with %s it reuses %d records, want %d", c.name, len(order.Held), c.held)
		}
	}
}

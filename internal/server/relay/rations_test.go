package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/hot"
)

func claimOf(t *testing.T, query string, depth uint8) claim {
	t.Helper()
	parsed, err := text.ParseQuery(query)
	if err != nil {
		t.Fatal(err)
	}
	return relayKey{shard.Word("#quake").Shard, shard.MatchQuery(parsed).Filter, depth}.claim(true)
}

func TestATermsOtherTopicsLeaveReadsForItsPlainPage(t *testing.T) {
	plain := claimOf(t, "#Quake", hot.UsualDepth)
	others := map[string]uint8{"#quake tram": hot.UsualDepth, "#quake -tram": hot.UsualDepth, "#quake": search.MaxLimit}
	for query, depth := range others {
		synctest.Test(t, func(t *testing.T) {
			r, greedy := newRations(), claimOf(t, query, depth)
			for tick := range 20 {
				spare, taken := tick < 10, 0
				for r.allow(greedy, spare) {
					taken++
				}
				if spare && taken < assuredReads || !spare && taken > 0 {
					t.Fatalf("with upload to spare %t, %q had %d reads", spare, query, taken)
				}
				for lane := range 2 * livelyLanes {
					if !r.allow(plain, spare) {
						t.Fatalf("in tick %d, %q left reads for %d lanes", tick, query, lane)
					}
				}
				time.Sleep(hot.Tick)
			}
			if time.Sleep(hot.NotYetDue); !r.allow(greedy, false) {
				t.Errorf("%q yields to a page that nobody asks for", query)
			}
		})
	}
}

package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

func TestOnlyWhatAnHonestReplicaCouldDecideIsCredible(t *testing.T) {
	minute := shard.RangeAt(posting.OrderAt(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)), shard.LaneDepth)
	next, now := shard.RangeAt(minute.Last()+1, shard.LaneDepth), minute.Last()-uint64(10*time.Second/time.Microsecond)
	posts := func(n int, gap time.Duration) (orders []uint64) {
		for i := range n {
			orders = append(orders, now-uint64(n-i)*uint64(gap.Microseconds()))
		}
		return orders
	}
	full := posts(shard.Capacity, time.Hour)
	oldest := shard.Handover{Range: shard.RangeAt(full[0], 24)}
	lanes := func(r shard.Range, bits uint8) shard.Handover { return shard.Handover{Range: r, LaneBits: bits} }
	laned := contents{handovers: []shard.Handover{lanes(minute, 2)}}
	for name, c := range map[string]struct {
		contents
		offered shard.Handover
		latest  uint64
		want    bool
	}{
		"the oldest range of a full shard":  {contents{own: full}, oldest, now, true},
		"that of a shard which has split":   {contents{own: full[shard.Capacity/2:], handovers: []shard.Handover{{Range: shard.RangeAt(full[0], 25)}}}, oldest, now, true},
		"that of a shard which is not full": {contents{own: full[:shard.Capacity/2]}, oldest, now, false},
		"the present of a full shard":       {contents{own: full}, shard.Handover{Range: shard.RangeAt(now, 30)}, now, false},
		"lanes after a flare":               {contents{own: posts(surge, 20*time.Millisecond)}, lanes(minute, 4), now, true},
		"very many lanes after a flare":     {contents{own: posts(surge, 20*time.Millisecond)}, lanes(minute, 6), now, false},
		"lanes for a warm word":             {contents{own: posts(1000, 200*time.Millisecond)}, lanes(minute, 2), now, false},
		"a few more lanes":                  {laned, lanes(minute, 4), now, true},
		"many more lanes":                   {laned, lanes(minute, 8), now, false},
		"the next lanes":                    {laned, lanes(next, 2), next.Start, true},
		"the next lanes, too early":         {laned, lanes(next, 2), now, false},
	} {
		if got := c.bearOut(c.offered, c.latest); got != c.want {
			t.Errorf("%s: credible is %t", name, got)
		}
	}

	// Two partners' word is refused only for what no honest replica can have made.
	for name, c := range map[string]struct {
		contents
		offered                shard.Handover
		witnessed, unwitnessed bool
	}{
		"the oldest range of a shard that kept half": {contents{own: full[shard.Capacity/2:]}, oldest, true, true},
		"that of a small shard":                      {contents{own: full[shard.Capacity-100:]}, oldest, false, false},
		"that of one which lanes may have emptied":   {laned, oldest, false, true},
		"first lanes for a warm word":                {contents{own: posts(1000, 200*time.Millisecond)}, lanes(minute, 4), true, true},
		"first lanes for a quiet word":               {contents{own: full}, lanes(minute, 4), false, true},
		"very many first lanes":                      {contents{own: posts(surge, 20*time.Millisecond)}, lanes(minute, 6), false, false},
		"many more lanes":                            {laned, lanes(minute, 8), true, true},
		"the next lanes, too early":                  {laned, lanes(next, 2), false, false},
	} {
		if witnessed, unwitnessed := c.allow(c.offered, now, true), c.allow(c.offered, now, false); witnessed != c.witnessed || unwitnessed != c.unwitnessed {
			t.Errorf("%s: allowed is %t if witnessed, and else %t", name, witnessed, unwitnessed)
		}
	}
}

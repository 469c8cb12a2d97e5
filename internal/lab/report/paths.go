package report

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
)

const slowSearch = 400 * time.Millisecond

// pathTable divides the slow searches by the calls that they made. One term's home takes up to six lookups.
func pathTable(timed []check.Outcome) table {
	slow := slices.DeleteFunc(slices.Clone(timed), func(out check.Outcome) bool { return out.Wait <= slowSearch })
	return searchesBy("Searches over 400 ms by their calls", slow, func(out check.Outcome) category {
		lookups := categoryOf(Number(out.Path.Lookups), plain, 0, 6, 15, 40)
		trips := categoryOf(Number(out.Path.Trips), plain, 2, 3, 5)
		b := category{group: string(out.Class), rank: 10*lookups.rank + trips.rank}
		b.name = b.group + ", lookups " + lookups.name + ", trips " + trips.name
		if out.Path.Relays {
			b.name += ", relays"
		}
		if out.Path.Busy {
			b.name += ", refused"
		}
		return b
	})
}

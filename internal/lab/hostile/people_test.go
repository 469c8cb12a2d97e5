package hostile

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestACrowdGetsTheNearestNamesFromRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var reads atomic.Int64
		crowd, list := w.addCrowd(crowdSize), shard.Prefix("a").Shard
		w.corrupt(w.replicas(list)[:1], countReads(list, &reads))
		w.start()
		var names []string
		for i, d := range crowd {
			names = append(names, "a"+strings.Repeat("b", 1+i/3))
			_, err := d.SetProfile(w.ctx, api.ProfileDraft{Username: names[i]})
			w.check(err)
		}
		time.Sleep(due)
		expect := func(by *device, pages int) {
			var found []string
			for request := (api.Request{Query: "a"}); len(found) < pages*api.DefaultLimit; {
				answer, err := by.People(w.ctx, request)
				for _, profile := range answer.Results {
					found = append(found, profile.Username)
				}
				if err != nil || answer.Partial || answer.Next == nil {
					break
				}
				request.Cursor = *answer.Next
			}
			if !slices.Equal(found, names[:pages*api.DefaultLimit]) {
				w.Errorf("found %q", found)
			}
		}
		throng(crowd, 2*time.Second, func(by *device) { expect(by, 1) })
		reads.Store(0)
		throng(crowd, time.Second, func(by *device) { expect(by, 1) })
		if n := reads.Load(); n > 10 {
			w.Errorf("a replica was asked for %d of 83 pages", n)
		}
		expect(w.reader, 3)
	})
}

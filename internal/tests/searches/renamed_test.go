package searches_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// otter returns names that "sea otter" finds, in any of three lists and at any rank.
func otter(rng *rand.Rand) (username, displayName string) {
	tail := strings.Repeat("s", rng.IntN(12))
	switch rng.IntN(4) {
	case 0:
		return "seaotter", ""
	case 1:
		return "seaotters" + tail, ""
	case 2:
		return "kelp", "Sea Otter" + tail
	}
	return "kelp", "Otter of the Sea" + tail
}

func TestPagingGivesEachPersonOnceThroughRenames(t *testing.T) {
	// More people than a cursor names, and fewer.
	for _, c := range []struct{ people, limit int }{{4, 1}, {30, 7}, {260, 45}} {
		t.Run(fmt.Sprint(c.people), func(t *testing.T) {
			InWorld(t, 8, 1000, func(t *testing.T, w *World) {
				rng := rand.New(rand.NewPCG(1, uint64(c.people)))
				keys := crowd(w, slices.Repeat([]string{"seaotterssssss"}, c.people)...)
				rename := func(i int) {
					username, displayName := otter(rng)
					name(w, w.Peers[1+i%(len(w.Peers)-1)], fmt.Sprint("crowd", i), username, displayName)
				}
				for _, reader := range w.Peers[:3] {
					given := map[string]int{}
					for request := (api.Request{Query: "sea otter", Limit: c.limit}); ; {
						page := Must(reader.People(w.Ctx, request))
						if page.Partial || page.Next != nil && len(page.Results) < c.limit {
							t.Fatalf("after %d people: partial %v, %d results", len(given), page.Partial, len(page.Results))
						}
						for _, p := range page.Results {
							given[p.Key]++
						}
						if page.Next == nil {
							break
						}
						for range 1 + c.limit/3 {
							rename(rng.IntN(c.people))
						}
						request.Cursor = *page.Next
						time.Sleep(Due)
					}
					if i := slices.IndexFunc(keys, func(key string) bool { return given[key] != 1 }); i >= 0 {
						t.Errorf("%s came %d times", keys[i], given[keys[i]])
					}
				}
			})
		})
	}
}

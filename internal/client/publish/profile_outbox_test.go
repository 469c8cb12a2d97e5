package publish

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestAnEarlierReleasesPendingEditSetsOnlyItsOwnFields(t *testing.T) {
	const record, sent, keeps, doubt, above, cautions, rank, settled, follows = 1, 8, 12, 14, 15, 22, 30, 12, 7
	const allButBio, displayNameAndPayload = 0b1011, 0b1010
	pending := must(alice.Profile(100, "heron", "", "wades")).Raw
	for name, c := range map[string]struct {
		stored map[int]any
		sets   []string
		// Another device's bio holds the edit from this version on.
		heldFrom uint64
	}{
		"a bio":           {map[int]any{keeps: allButBio, above: 10, rank: 100}, []string{"bio"}, 100},
		"with no clock":   {map[int]any{keeps: allButBio, above: 10, doubt: make([]any, 5)}, []string{"bio"}, 11},
		"a confirmed one": {map[int]any{keeps: allButBio, cautions: map[int]int{follows: 150}}, []string{"bio"}, 151},
		"partly replaced": {
			map[int]any{cautions: map[int]int{settled: displayNameAndPayload}}, []string{"username", "bio"}, 100,
		},
		"a sent one": {map[int]any{keeps: allButBio, sent: true, rank: 100}, []string{"bio"}, 100},
	} {
		c.stored[record] = pending
		stored, _, err := decodeTask(must(cbor.Marshal(c.stored)))
		if err != nil || !slices.Equal(stored.edit().Sets(), c.sets) {
			t.Fatalf("%s: it sets %q: %v", name, stored.edit().Sets(), err)
		}
		for _, version := range []uint64{c.heldFrom - 1, c.heldFrom} {
			d := profile.Device{Public: must(alice.Profile(version, "heron", "Grey", "nests")).Fields()}
			plan, goes := d.Plan(stored.edit(), 0)
			if goes != (version < c.heldFrom) || goes && plan.Fields[posting.DisplayNameField].Value != "Grey" {
				t.Errorf("%s: over version %d, goes is %v, with %+v", name, version, goes, plan.Fields)
			}
		}
	}
}

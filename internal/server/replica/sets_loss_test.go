package replica

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAStoredFlagBecomesAMarkThatOutlastsRestarts(t *testing.T) {
	st, wall := putSavedTable(t, must(hex.DecodeString(firstReleasesTable))), time.Unix(1e9, 0)
	loaded, _, err := loadTable(st, 0)
	if err != nil {
		t.Fatal(err)
	}
	s := &loaded.stretches[0]
	if !s.Partial() || wire.CompletenessOf(&s.History) != (wire.Completeness{}) {
		t.Fatalf("a stored doubt is %v, and %+v", &s.History, wire.CompletenessOf(&s.History))
	}
	s.State = s.GiveUp(lease.Roll{Present: []lease.Present{{}}, Place: network.Rules{}.Position}, wall, lease.Lost)
	if err := loaded.save(st, 1); err != nil {
		t.Fatal(err)
	}
	if loaded, _, err = loadTable(st, 0); err != nil {
		t.Fatal(err)
	}
	gap := wire.CompletenessOf(&loaded.stretches[0].History).Gap()
	if gap.Kind != wire.GapLost || gap.Until < wall.Unix() {
		t.Errorf("after its day and a restart, the gap is %+v", gap)
	}
}

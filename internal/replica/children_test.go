package replica

import (
	"testing"

	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestTwoPagesCannotChangeACount(t *testing.T) {
	empty, unsure, some, full := wire.Page{}, wire.Page{Partial: true}, wire.Page{Scanned: 9}, wire.Page{Scanned: shard.Capacity}
	for name, c := range map[string]struct {
		pages   []wire.Page
		records int
		known   bool
	}{
		"no quorum":                  {nil, 0, false},
		"two add records":            {[]wire.Page{full, full, empty, empty, empty}, 0, true},
		"two hide them":              {[]wire.Page{empty, empty, some, some, some}, 9, true},
		"two against two":            {[]wire.Page{empty, empty, some, some}, 0, false},
		"none, but one is not sure":  {[]wire.Page{empty, empty, unsure}, 0, false},
		"some, and one is not sure":  {[]wire.Page{some, some, {Scanned: 9, Partial: true}}, 9, true},
		"the majority of three left": {[]wire.Page{some, full}, 9, true},
	} {
		if records, known := countOn(c.pages); records != c.records || known != c.known {
			t.Errorf("%s: %d records, known %t", name, records, known)
		}
	}
}

func TestChildrenBearOutWhatTheyHoldEnoughFor(t *testing.T) {
	const at = 1 << 50
	lanes := func(bits uint8) shard.Handover {
		return shard.Handover{Range: shard.RangeAt(at, shard.LaneDepth), LaneBits: bits}
	}
	ties, older := shard.Handover{Range: shard.RangeAt(at, 64)}, shard.Handover{Range: shard.RangeAt(at/2, 20)}
	for name, c := range map[string]struct {
		held             []shard.Handover
		offered          shard.Handover
		moved            int
		needed, unneeded bool
	}{
		"empty ties":                  {nil, ties, 0, false, false},
		"a few ties":                  {nil, ties, 3, true, false},
		"many ties":                   {nil, ties, shard.LeastTies, true, true},
		"a small range":               {nil, older, 1, true, false},
		"a small range before ties":   {[]shard.Handover{ties}, older, 1, true, true},
		"a small range before lanes":  {[]shard.Handover{lanes(2)}, older, 1, true, true},
		"lanes with a few posts":      {nil, lanes(4), 3, true, false},
		"lanes with a flare":          {nil, lanes(4), surge, true, true},
		"very many first lanes":       {nil, lanes(8), shard.Capacity, false, false},
		"many more lanes, near empty": {[]shard.Handover{lanes(4)}, lanes(8), surge, true, false},
		"many more lanes, in use":     {[]shard.Handover{lanes(4)}, lanes(8), shard.Capacity, true, true},
	} {
		held := contents{handovers: c.held}
		needed, unneeded := held.withChildrenBearOut(c.offered, c.moved, at, true), held.withChildrenBearOut(c.offered, c.moved, at, false)
		if needed != c.needed || unneeded != c.unneeded {
			t.Errorf("%s: borne out is %t if needed, and else %t", name, needed, unneeded)
		}
	}
}

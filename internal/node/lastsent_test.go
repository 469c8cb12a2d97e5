package node

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

func TestACountByAFastClockHidesNoLaterOne(t *testing.T) {
	now := time.Now()
	count := func(offset time.Duration, bytes uint32) []byte {
		encoded, _ := cbor.Marshal(lastSent{Until: now.Add(offset).UnixMicro(), Slots: []uint32{bytes}})
		return encoded
	}
	for name, earlierAndLater := range map[string][2][]byte{
		"a right clock":     {count(-time.Minute, 1), count(-time.Second, 2)},
		"a clock put right": {count(time.Hour, 1), count(-time.Second, 2)},
		"a step back":       {count(-time.Minute, 1), count(time.Second, 2)},
		"one count only":    {nil, count(time.Hour, 2)},
	} {
		earlier, later := earlierAndLater[0], earlierAndLater[1]
		for _, got := range []lastSent{latestCount(now, earlier, later), latestCount(now, later, earlier)} {
			if len(got.Slots) != 1 || got.Slots[0] != 2 {
				t.Errorf("with %s it takes %v", name, got.Slots)
			}
		}
	}
}

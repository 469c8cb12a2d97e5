package hot

import (
	"testing"
	"time"
	"unsafe"

	"github.com/murmur-search/murmur/internal/data/shard"
)

// beforeASuspend is a reading from a day ago by the wall clock, and from just now by the monotonic one. Package time cannot make that.
func beforeASuspend() time.Time {
	const day = 24 * time.Hour
	t := time.Now().Add(-day)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&t)).monotonic += int64(day)
	return t
}

func TestAnOutlineAgesDuringASuspend(t *testing.T) {
	o := Outline{Since: 7, AsOf: beforeASuspend()}
	if time.Since(o.AsOf) > time.Hour {
		t.Fatal("the monotonic clock has counted the suspend")
	}
	if _, ok := Agreed(shard.Word("#storm").Shard, []Outline{o}, 1); ok || o.Encode() != nil {
		t.Error("an outline of yesterday is believed or served")
	}
}

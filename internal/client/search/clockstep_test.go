package search

import (
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// nowSetBack is what time.Now gives once the wall clock has been set back. Package time cannot make such a reading.
func nowSetBack(t *testing.T, seconds uint64) time.Time {
	t.Helper()
	now := time.Now()
	stepped := now
	*(*uint64)(unsafe.Pointer(&stepped)) -= seconds << 30 //nolint:gosec // its first word has the wall clock's seconds from bit 30 on
	if stepped.Sub(now) != 0 || now.Unix()-stepped.Unix() != int64(seconds) {
		t.Fatal("time.Time has changed its layout")
	}
	return stepped
}

func TestAClockThatIsSetBackDuringAReadExcusesNoPost(t *testing.T) {
	pool := stormPool(shard.Top())
	s := &scan{Reader: New(Config{Verifier: pool.verifier, Rand: rand.New(rand.NewPCG(1, 1))}), home: shard.Word("storm").Shard, pool: pool, want: api.DefaultLimit}
	g := newGather(s.planRead(quorum.Link{}, &source{shard: s.home, high: shard.Top()}, posting.ID{}, true), pool)
	g.Now = nowSetBack(t, 120)
	if short := pool.verifier.Now().Add(-hot.NotYetDue).Sub(posting.FirstAt(g.dueUpTo()).Time()); short > 0 {
		t.Errorf("%v of due posts are excused", short)
	}
}

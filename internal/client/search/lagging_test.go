package search

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Replicas of earlier releases do not check a reader's time.
func TestAReferenceFromTheFutureIsNotExcused(t *testing.T) {
	post, p := must(alice.Post(noon.Add(time.Minute), "storm")), stormPool(shard.Top())
	if r := p.reachOf(&wire.Page{Refs: []wire.Ref{refOf(post)}}, posting.OrderAt(noon)); r.floor.Compare(post.ID) <= 0 {
		t.Errorf("the page reaches down to %v", r.floor)
	}
}

func TestNoPageProvesItselfToAReaderWhoseTimeLags(t *testing.T) {
	pool := stormPool(shard.Top())
	for _, post := range newPosts {
		pool.add(post)
	}
	for _, lagging := range []bool{false, true} {
		s := &scan{Reader: &Reader{Config: Config{Verifier: pool.verifier}}, home: pool.home, pool: pool, want: api.DefaultLimit}
		p := &progress{scan: s, coverage: coverage{responded: true, doubtful: true}, lagging: lagging}
		if p.settle(); p.whole() == lagging {
			t.Errorf("lagging: %t, whole: %t", lagging, p.whole())
		}
	}
}

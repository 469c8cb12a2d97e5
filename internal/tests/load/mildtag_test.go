package load_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// Its home takes 20 s to find it hot, and then drains all of those posts into the lane within a few.
func TestATagThatIsJustTooBusyForItsHomeGetsOneLane(t *testing.T) {
	Long(t)
	InEmptyWorld(t, func(cfg *node.Config) { cfg.SmallShards = false }, func(t *testing.T, w *World) {
		w.Rate = 10000
		w.Grow(8)
		w.PublishAround(nil, 1000, time.Second/30, func(int) api.Draft { return api.Draft{Text: "#tide"} })
		now := posting.OrderAt(time.Now())
		pages := w.Peers[0].Client().Survey(w.Ctx, shard.Word("#tide").Shard, now, now, transport.Search, nil)
		if width := shard.WidthAt(pages[0].Handovers, now); width != 1 {
			t.Errorf("it has %d lanes", width)
		}
	})
}

// The drain and the new posts are more than one list of changes holds.
func TestAStreamSkipsNoDatesWhenItsTagGetsALane(t *testing.T) {
	Long(t)
	InEmptyWorld(t, func(cfg *node.Config) { cfg.SmallShards = false }, func(t *testing.T, w *World) {
		w.Rate = 10000
		w.Grow(8)
		phone := w.Phone()
		s := w.Watch(phone, "#tide")
		w.PublishAround([]*Peer{phone}, 1400, time.Second/28, func(int) api.Draft { return api.Draft{Text: "#tide"} })
		s.Mu.Lock()
		defer s.Mu.Unlock()
		if len(s.Skips) > 0 {
			t.Errorf("it says %v", s.Said)
		}
	})
}

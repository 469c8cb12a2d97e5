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
	InEmptyWorld(t, func(cfg *node.Config) { cfg.SmallShards, cfg.Rate = false, 10000 }, func(t *testing.T, w *World) {
		w.Grow(8)
		w.PublishAround(nil, 1000, time.Second/30, func(int) api.Draft { return api.Draft{Text: "#tide"} })
		now := posting.OrderAt(time.Now())
		pages := w.Peers[0].Client().Survey(w.Ctx, shard.Word("#tide").Shard, now, now, transport.Search, nil)
		if width := shard.WidthAt(pages[0].Handovers, now); width != 1 {
			t.Errorf("it has %d lanes", width)
		}
	})
}

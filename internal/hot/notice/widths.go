package notice

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Widths returns the present widths of the homes that have had notices here.
func (c *Crier) Widths() map[ring.Position]uint8 {
	c.mu.Lock()
	defer c.mu.Unlock()
	widths, now := map[ring.Position]uint8{}, c.Now()
	for _, home := range c.board.homes.Keys() { // oldest first, so that they keep their order
		if width := shard.WidthAt(c.board.lanes(home, 0, now), posting.OrderAt(now)); width > 0 {
			widths[home] = width
		}
	}
	return widths
}

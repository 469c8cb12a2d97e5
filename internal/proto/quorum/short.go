package quorum

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// ShortOfUpload reports whether a quorum of a shard's replicas say that they are. Those that have lost their leases by it count too.
func (c *Client) ShortOfUpload(ctx context.Context, s shard.Shard, class transport.Class) bool {
	method := wire.ReadMethod
	method.Class = class
	read := wire.Read{Shard: s}
	read.Low, read.High = s.Between(s.Range.Start, s.Range.Start)
	round := Begin(ctx, c, s.Position(), overlay.RouteOptions{Class: class}, Call(c, method, read))
	defer round.Close()
	for round.Next() {
		var short, spare int
		for _, p := range round.asked {
			switch {
			case !round.roster.vouchesFor(p.ID):
			case c.Endpoint.Short(p.ID):
				short++
			case p.Answer != nil || p.declined:
				spare++
			}
		}
		if short >= ring.Quorum || spare >= ring.Quorum {
			return short >= ring.Quorum
		}
	}
	return false
}

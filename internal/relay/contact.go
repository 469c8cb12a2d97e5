package relay

import (
	"context"

	"github.com/murmur-search/murmur/internal/search"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// readsForAReader is the most shards that a contact reads for one search. A deeper one is the reader's own to do.
const readsForAReader = 1 + search.LastWaveReads

// rationForAReader returns the ration of a scan that a contact makes for one reader.
func (r *Relay) rationForAReader() func() bool {
	reads := 0
	return func() bool {
		reads++
		return reads <= readsForAReader && r.mayRead(false)
	}
}

// serveRange searches for a reader between two bounds. Nobody else will want the page, so it is not kept.
func (r *Relay) serveRange(ctx context.Context, read *wire.Read) (reply wire.Reply[wire.Page], err error) {
	report := r.Reader.Commissioned(ctx, search.Commission{
		Home: read.Shard, Filter: read.Filter, Low: read.Low, High: read.High, Want: int(read.Limit), Slack: int(read.Extra), Depth: search.MaxLimit,
		ForOne: true, Ration: r.rationForAReader(),
	})
	if !report.Progressed {
		return reply, transport.ErrBusy
	}
	return wire.Reply[wire.Page]{Serving: true, Body: (&relayPage{Report: report}).answer(read)}, nil
}

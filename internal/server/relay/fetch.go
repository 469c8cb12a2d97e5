package relay

import (
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// readFor is the request for a topic's first page.
func (t *topic) readFor(depth uint8, held []*posting.Record) wire.Read {
	return wire.Read{
		Shard: t.home, Filter: t.filter, High: shard.Top(), Limit: depth,
		Role: wire.AsRelay, Relaying: true, Have: hot.RefsTo(held),
	}
}

// fetch returns another peer's reply, and the verified records of it. Both are empty if it fails.
func (r *Relay) fetch(
	ctx context.Context, method transport.Method[pageRequest, pageReply], from peerid.Peer,
	t *topic, read wire.Read, held []*posting.Record,
) (hot.Page, *wire.Page, error) {
	method.Token = new(r.Overlay.TokenOf(from))
	if method.ReplyBytes = search.RelayedBytes; !read.Brief {
		method.ReplyBytes += max(int(read.Limit)-len(held), hot.UsualPage/2) * search.RecordBytes
	}
	method.Spared = true // there is another parent or voter
	ask := func(read wire.Read) (pageReply, error) {
		return method.Call(ctx, r.Endpoint, from, pageRequest{Body: read})
	}
	reply, err := ask(read)
	if err != nil {
		return hot.Page{}, &wire.Page{}, err
	}
	reply = search.Finished(reply, read, ask)
	page, err := r.Reader.Verified(ctx, t.home, t.matcher, &reply.Body, held)
	if err == nil {
		return page, &reply.Body, nil
	}
	if !errors.Is(err, posting.ErrFuture) && ctx.Err() == nil {
		r.Overlay.Distrust(from.ID)
	}
	return hot.Page{}, &wire.Page{}, err
}

func (r *Relay) receiptFor(t *topic, read *wire.Read, asked time.Time) hot.Receipt {
	return hot.Receipt{
		Read: read, Matcher: t.matcher, Wanted: int(read.Limit), Asked: asked, Now: time.Now(), NetworkNow: r.Verifier.Now(),
	}
}

// commission is a search of this peer's own for all of a topic's depth.
func (r *Relay) commission(t *topic) search.Commission {
	return search.Commission{
		Home: t.home, Matcher: t.matcher, Want: int(t.depth) - hot.PageSlack, Depth: int(t.depth),
		Ration: func() bool { return r.mayRead(t.claim(t.inDemand.Load())) },
	}
}

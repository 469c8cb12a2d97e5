package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// On the slowest links there is no time to read past a term's home. A search that may have to is delegated: contacts
// do all of it, beside the reader's own attempt, which unlike a forwarded one does not end when the home has answered.

// readsForAReader is the most shards that a contact reads for one search. A deeper one is the reader's own to do.
const readsForAReader = 1 + lastWaveReads

// delegates reports whether a search that begins now is delegated.
func (r *Reader) delegates(ctx context.Context, firstPage bool, terms int) bool {
	return (!firstPage || terms > 1) && r.forwards() && r.isLastWave(ctx)
}

// coverWithContacts returns the contacts' coverage if it is whole before our own is.
func (s *scan) coverWithContacts(ctx context.Context) coverage {
	theirs := *s
	theirs.given = recommended(s.Endpoint.ID(), s.Overlay.Contacts(s.home.Home, ring.Quorum+1))
	theirs.role, theirs.hints, theirs.deep = wire.AsContact, &hints{}, nil
	if len(theirs.given) < ring.Quorum {
		return s.coverFrom(ctx, s.pool.low, s.pool.high)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cover := func(by *scan) coverage {
		c := by.coverFrom(ctx, s.pool.low, s.pool.high)
		if c.whole() {
			cancel()
		}
		return c
	}
	delegated := make(chan coverage, 1)
	go func() { delegated <- cover(&theirs) }()
	own := cover(s)
	if c := <-delegated; c.whole() && !own.whole() {
		return c
	}
	return own
}

// rationForAReader returns the ration of a scan that a contact makes for one reader.
func (r *Reader) rationForAReader() func() bool {
	reads := 0
	return func() bool {
		reads++
		return reads <= readsForAReader && r.mayRead(false)
	}
}

// serveRange searches for a reader between two bounds. Nobody else will want the page, so it is not kept.
func (r *Reader) serveRange(ctx context.Context, read *wire.Read) (reply wire.Reply[wire.Page], err error) {
	matcher, err := read.Filter.Compile()
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	stuck := time.Now().Add(stuckAfter)
	s := &scan{
		Reader: r, home: read.Shard, pool: r.newPool(matcher, read.Low, read.High), want: int(read.Limit), slack: int(read.Extra),
		relaying: true, forwarding: true, ration: r.rationForAReader(), giveUp: giveUp{stuck, stuck, r.Endpoint.Strained},
	}
	c := s.run(ctx)
	if !c.progressed {
		return reply, transport.ErrBusy
	}
	return wire.Reply[wire.Page]{Serving: true, Body: newRelayPage(c, s.pool, maxLimit).answer(read)}, nil
}

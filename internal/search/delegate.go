package search

import (
	"context"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

// On the slowest links there is no time to read past a term's home. A search that may have to is delegated: contacts
// do all of it, beside the reader's own attempt, which unlike a forwarded one does not end when the home has answered.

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

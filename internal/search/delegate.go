package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

// A reader on a slow link has its contacts search too, beside its own attempt. That crosses its link once instead of twice.
const (
	// forwardedLink is the typical round trip from which it does.
	forwardedLink = 165 * time.Millisecond
	// ownLinkRatio is the typical round trip, in margins to a late one, that shows the delay to be
	// on our own link. If everyone's is as slow, a contact gains us nothing.
	ownLinkRatio = 4
)

// forwards reports whether the reader's link is so slow that contacts fetch its first pages.
func (r *Reader) forwards() bool {
	link := r.Link()
	return link.Typical >= forwardedLink && !link.Strained && link.Typical >= ownLinkRatio*(link.Late-link.Typical)
}

// delegates reports whether they also do a search that may have to read past a home, for which there is no time.
func (r *Reader) delegates(ctx context.Context, firstPage bool, terms int) bool {
	return (!firstPage || terms > 1) && r.forwards() && r.isLastWave(ctx)
}

// coverWithContacts returns the contacts' coverage if it is whole before our own is.
func (s *scan) coverWithContacts(ctx context.Context) coverage {
	theirs := *s
	theirs.given = recommended(s.Endpoint.ID(), wire.AsContact, s.Overlay.Contacts(s.home.Home, ring.Replicas))
	theirs.hints, theirs.deep = &hints{}, nil
	if len(theirs.given) < ring.Quorum {
		return s.coverFrom(ctx, s.pool.low, s.pool.high)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delegated := make(chan coverage, 1)
	go func() {
		c := theirs.coverFrom(ctx, s.pool.low, s.pool.high)
		if delegated <- c; c.whole() {
			cancel()
		}
	}()
	own := s.coverFrom(ctx, s.pool.low, s.pool.high)
	if own.finished {
		cancel() // if it is in doubt, so are the contacts
	}
	if c := <-delegated; c.whole() && !own.whole() {
		return c
	}
	return own
}

package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

const (
	// pageWork ends a page, whose reader then asks for the next. It is enough for a full shard of ordinary posts.
	pageWork text.Work = 5_000_000
	// entryWork is that of passing an entry.
	entryWork = 8
	// quickWork is what a read may take before it must wait for its turn.
	quickWork = pageWork / 32
	// readerPatience is when a remote reader has given up. The transport does not say so.
	readerPatience = 2 * time.Second
)

// effort is the work that a scan has left.
type effort struct {
	ctx  context.Context
	left text.Work
	// cut is set once the scan has been told to stop.
	cut bool
}

// spend reports whether the scan may go on.
func (e *effort) spend(work text.Work) bool {
	e.left -= work
	e.cut = e.cut || e.left < 0 || e.ctx.Err() != nil
	return !e.cut
}

// scanner runs reads. Dear ones take turns, so however many there are, a quick one shares the processor with one of them at most.
type scanner struct {
	store store.Store
	turn  chan struct{}
	// wasted is the work that reads have done for want of a sieve, since one was last asked for.
	wasted atomic.Int64
	// unsieved are the spans that are to get one.
	unsieved chan sieve.Span
}

func newScanner(s store.Store) *scanner {
	return &scanner{store: s, turn: make(chan struct{}, 1), unsieved: make(chan sieve.Span, maxUnsieved)}
}

func (s *scanner) page(
	ctx context.Context, read *wire.Read, matcher *shard.Matcher, now func() time.Time,
) (page wire.Page, err error) {
	var wasted text.Work
	defer func() { s.noteWaste(read, page.Floor, wasted) }()
	scan := func(e *effort) error {
		return s.store.View(func(tx store.Reader) error {
			page, wasted = readPage(tx, read, matcher, now(), e)
			return e.ctx.Err()
		})
	}
	quick := &effort{ctx: ctx, left: quickWork}
	if err := scan(quick); err != nil || !quick.cut {
		return page, err
	}
	ctx, cancel := context.WithTimeout(ctx, readerPatience)
	defer cancel()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		err = scan(&effort{ctx: ctx, left: pageWork})
		return page, err
	case <-ctx.Done():
		return wire.Page{}, transport.ErrBusy
	}
}

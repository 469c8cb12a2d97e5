package account

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	// purgePatience is how long a caller waits, as for any write, and purgePause the wait after a failure.
	purgePatience, purgePause = 2 * time.Second, 2 * time.Second
	// maxPurges bounds those that are pending.
	maxPurges = 1024
)

var (
	errBeingPurged = api.Errorf(api.ErrUnavailable, "the identity's posts of that date are being deleted; wait for that, or cancel it")
	errPurgeHeld   = api.Errorf(api.ErrConflict, "a held purge would delete a post of that date; confirm or cancel it")
	errLeaving     = api.Errorf(api.ErrConflict, "the identity is leaving; to write again, cancel its pending purge")
)

// A purge is a pending order. That does not change: the next stage is another purge.
type purge struct {
	purgeOrder
	// members are the posts of its import, or nil for all.
	members map[posting.ID]bool
	deleted *atomic.Int64
	// counted has the IDs of those of this run, through all stages, since a holder that lags lists them again.
	counted *sync.Map
	// asking is set while it asks the network for the time, which a new request must not interrupt.
	asking atomic.Bool
	// replaced ends once the order has left this stage, or the peer stops.
	replaced context.Context
	replace  context.CancelFunc
}

// covers reports whether the purge takes a post of this peer. An app's pending posts wait for its own word.
func (p *purge) covers(id posting.ID) bool {
	return !p.isApps() && p.takes(id, true) && (p.Import == "" || p.members[id])
}

func membersOf(tx store.Reader, order purgeOrder) map[posting.ID]bool {
	if order.Import == "" {
		return nil
	}
	members := map[posting.ID]bool{}
	for _, id := range notedIn(tx, order.Author, order.Import) {
		members[publish.CurrentIn(tx, id)] = true
	}
	return members
}

// purges owns the orders. Whoever changes one holds the turn from its look at the order until the disk and the map agree again.
type purges struct {
	// turn is not a mutex, as its holder waits for the disk.
	turn    chan struct{}
	ctx     context.Context
	stop    context.CancelFunc
	runners sync.WaitGroup

	mu      sync.Mutex
	pending map[string]*purge
}

func (ps *purges) takeTurn() (done func()) {
	ps.turn <- struct{}{}
	return func() { <-ps.turn }
}

func (ps *purges) list() []*purge {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Values(ps.pending))
}

func (ps *purges) get(id string) *purge {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.pending[id]
}

// set puts an order's next stage, or nil, in the place of the last.
func (ps *purges) set(id string, next *purge) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if last := ps.pending[id]; last != nil {
		if last.replace(); next != nil {
			next.counted = last.counted
		}
	}
	if delete(ps.pending, id); next != nil {
		ps.pending[id] = next
	}
}

func (ps *purges) any(author posting.Key, which func(*purge) bool) bool {
	return slices.ContainsFunc(ps.list(), func(p *purge) bool { return p.Author == author && which(p) })
}

func (ps *purges) isLeaving(author posting.Key) bool {
	return ps.any(author, func(p *purge) bool { return p.Leaving })
}

// mayYetTake reports whether a purge that waits for its member would delete a post of this peer.
func (ps *purges) mayYetTake(post *posting.Record) bool {
	return ps.any(post.Author, func(p *purge) bool { return p.Stage == unconfirmed && p.covers(post.ID) })
}

// barred says why a post may not go out.
func (ps *purges) barred(post *posting.Record) error {
	switch {
	case ps.isLeaving(post.Author):
		return errLeaving
	case ps.any(post.Author, func(p *purge) bool { return p.Stage == running && p.covers(post.ID) }):
		return errBeingPurged
	case ps.any(post.Author, func(p *purge) bool { return p.Stage == offline && p.covers(post.ID) }):
		return errPurgeHeld
	}
	return nil
}

func (ps *purges) close() {
	if ps.stop == nil {
		return
	}
	done := ps.takeTurn()
	ps.stop()
	done()
	ps.runners.Wait()
}

// loadPurges comes before the outbox is opened, so that no post which is to be deleted goes out.
func (a *Account) loadPurges() error {
	a.purges.turn, a.purges.pending = make(chan struct{}, 1), map[string]*purge{}
	a.purges.ctx, a.purges.stop = context.WithCancel(context.Background())
	var anyOld bool
	err := a.store.View(func(tx store.Reader) error {
		orders, err := ordersIn(tx)
		anyOld = slices.ContainsFunc(orders, purgeOrder.isOld)
		return err
	})
	if err == nil && anyOld {
		err = store.UpdateFromReserve(a.store, upgradeOrders)
	}
	if err != nil {
		return err
	}
	return a.store.View(func(tx store.Reader) error {
		orders, err := ordersIn(tx)
		for _, order := range orders {
			// An earlier release kept orders with names that no import can have, and with no signer.
			_, signs := a.keyring.byKey(order.Author)
			if (signs || order.isApps()) && order.isPending() && api.CheckImportName(order.Import) == nil {
				a.purges.set(order.id(), a.newPurge(tx, order.resumed()).resumeCount(tx))
			}
		}
		return err
	})
}

func (a *Account) resumePurges() {
	done := a.purges.takeTurn()
	for _, p := range a.purges.list() {
		a.startPurge(p)
	}
	done()
	var orders []purgeOrder
	_ = a.store.View(func(tx store.Reader) (err error) { // loadPurges has just read them
		orders, err = ordersIn(tx)
		return err
	})
	for _, order := range orders {
		a.tellCancel(order)
	}
}

func (a *Account) newPurge(tx store.Reader, order purgeOrder) *purge {
	p := &purge{purgeOrder: order, members: membersOf(tx, order), deleted: &atomic.Int64{}, counted: &sync.Map{}}
	p.deleted.Store(int64(order.Deleted))
	p.replaced, p.replace = context.WithCancel(a.purges.ctx)
	return p
}

// movePurge takes an order to the next stage. It needs the turn.
func (a *Account) movePurge(order purgeOrder) error {
	orders := append([]purgeOrder{order}, a.purges.narrowedBy(order)...)
	next := make([]*purge, len(orders))
	err := store.UpdateFromReserve(a.store, func(w store.Writer) (err error) {
		for i, order := range orders {
			if next[i], err = a.putPurge(w, order); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, p := range next {
		if a.purges.set(orders[i].id(), p); p != nil {
			a.startPurge(p)
		}
	}
	a.tellCancel(order)
	return nil
}

// narrowedBy returns the running take-backs that must now spare the posts which a cancelled one gives back to its import.
func (ps *purges) narrowedBy(order purgeOrder) (others []purgeOrder) {
	if order.Stage != cancelled || order.Import == "" {
		return nil
	}
	for _, p := range ps.list() {
		if p.Stage == running && p.Author == order.Author && p.Import != "" && p.Import != order.Import {
			other := p.purgeOrder
			other.Deleted = int(p.deleted.Load())
			others = append(others, other)
		}
	}
	return others
}

// putPurge stores an order with its import's notes, and returns its purge if it is pending.
func (a *Account) putPurge(w store.Writer, order purgeOrder) (next *purge, err error) {
	if err := cmp.Or(settleNotes(w, &order), publish.NoteTime(w, a.clock)); err != nil {
		return nil, err
	}
	if order.isPending() {
		next = a.newPurge(w, order)
	}
	return next, order.put(w)
}

// startPurge stops the posts that an order bars, and runs it if it is to run. It needs the turn.
func (a *Account) startPurge(p *purge) {
	if p.replaced.Err() != nil {
		return
	}
	if p.Stage == running || p.Stage == offline {
		a.publisher.Interrupt(p.Author)
	}
	if p.Stage == running {
		a.purges.runners.Go(newPurgeRun(a, p).run)
	}
}

// replacePurge takes a purge to its next stage, unless something else has happened to it.
func (a *Account) replacePurge(p *purge, next purgeOrder) error {
	defer a.purges.takeTurn()()
	if a.purges.get(p.id()) != p {
		return publish.ErrNotPending
	}
	next.Deleted = int(p.deleted.Load())
	return a.movePurge(next)
}

// purgeNow returns an order as it stands. It needs the turn.
func (a *Account) purgeNow(id string) (order purgeOrder, found bool, err error) {
	if p := a.purges.get(id); p != nil {
		order = p.purgeOrder
		order.Deleted = int(p.deleted.Load())
		return order, true, nil
	}
	encoded, err := store.Get(a.store, store.Meta, orderKey(id))
	if found = encoded != nil; found && err == nil {
		order, err = decodeOrder(encoded)
	}
	return order, found, err
}

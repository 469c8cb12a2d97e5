package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
)

const (
	// purgePatience is how long a caller waits, as for any write, and purgePause the wait after a failure.
	purgePatience, purgePause = 2 * time.Second, 2 * time.Second
	// maxPurges bounds those that are pending.
	maxPurges = 1024
)

var (
	errBeingPurged = api.Errorf(api.ErrUnavailable, "the identity's posts of that date are being deleted; wait for that, or cancel it")
	errLeaving     = api.Errorf(api.ErrConflict, "the identity is leaving; to write again, cancel its pending purge")
)

// A purge is a pending order. It does not change: the next stage is another purge.
type purge struct {
	purgeOrder
	// members are the posts of its import, or nil for all.
	members map[posting.ID]bool
	deleted *atomic.Int64
	// replaced ends once the order has left this stage, or the peer stops.
	replaced context.Context
	replace  context.CancelFunc
}

func (p *purge) covers(id posting.ID) bool {
	return id.Order() < p.reach() && (p.Import == "" || p.members[id])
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
		last.replace()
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

// barred says why a post, which the peer accepted at some time, may not go out.
func (ps *purges) barred(post *posting.Record, accepted int64) error {
	switch {
	case ps.isLeaving(post.Author):
		return errLeaving
	case ps.any(post.Author, func(p *purge) bool { return p.covers(post.ID) && p.bars(post.ID, accepted) }):
		return errBeingPurged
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

func ordersIn(tx store.Reader) (orders []purgeOrder, err error) {
	for _, key := range keysUnder(tx, store.Meta, []byte(metakey.PurgePrefix)) {
		var order purgeOrder
		if err := cbor.Unmarshal(tx.Get(store.Meta, key), &order); err != nil {
			return nil, fmt.Errorf("%w: a pending delete of many posts: %w", store.ErrDamaged, err)
		}
		orders = append(orders, order)
	}
	return orders, nil
}

// loadPurges comes before the outbox is opened, so that no post which is to be deleted goes out.
func (a *Account) loadPurges() error {
	a.purges.turn, a.purges.pending = make(chan struct{}, 1), map[string]*purge{}
	a.purges.ctx, a.purges.stop = context.WithCancel(context.Background())
	return a.store.View(func(tx store.Reader) error {
		orders, err := ordersIn(tx)
		for _, order := range orders {
			// An earlier release kept orders with names that no import can have, and with no signer.
			if _, signs := a.keyring.byKey(order.Author); signs && order.isPending() && api.CheckImportName(order.Import) == nil {
				a.purges.set(order.id(), a.newPurge(tx, order.resumed()))
			}
		}
		return err
	})
}

func (a *Account) resumePurges() {
	for _, p := range a.purges.list() {
		a.startPurge(p)
	}
}

func (a *Account) newPurge(tx store.Reader, order purgeOrder) *purge {
	p := &purge{purgeOrder: order, deleted: &atomic.Int64{}}
	p.deleted.Store(int64(order.Deleted))
	p.replaced, p.replace = context.WithCancel(a.purges.ctx)
	if order.Import != "" {
		p.members = map[posting.ID]bool{}
		for _, id := range notedIn(tx, order.Author, order.Import) {
			p.members[id] = true
		}
	}
	return p
}

// movePurge takes an order to its next stage. It needs the turn.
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
	// One that has ended has dealt with this peer's earlier posts. Later ones may seem earlier, if the clocks go back.
	if (order.Stage == cancelled || order.Stage == ended) && order.Import == "" {
		cutoff := order.cutoff()
		if err := cmp.Or(publish.Lift(w, order.Author, cutoff), publish.Lift(w, order.Author, cutoff.Sequel())); err != nil {
			return nil, err
		}
	}
	if order.isPending() {
		next = a.newPurge(w, order)
	}
	return next, order.put(w)
}

func (a *Account) startPurge(p *purge) {
	if p.Stage != running || p.replaced.Err() != nil {
		return
	}
	a.publisher.Interrupt(p.Author)
	run := newPurgeRun(a, p)
	a.purges.runners.Go(func() {
		for pause := time.Duration(0); quorum.Sleep(p.replaced, pause); pause = purgePause {
			// Whatever fails is tried again.
			if p.Doubt != nil {
				_ = a.datePurge(p)
			} else if run.attempt(p.replaced) == nil {
				_ = a.endPurge(p, p.afterRun())
			}
		}
	})
}

// endPurge ends or cancels a purge, unless something else has happened to it.
func (a *Account) endPurge(p *purge, stage purgeStage) error {
	order := p.purgeOrder
	order.Stage, order.Deleted = stage, int(p.deleted.Load())
	return a.replacePurge(p, order)
}

func (a *Account) replacePurge(p *purge, next purgeOrder) error {
	defer a.purges.takeTurn()()
	if a.purges.get(p.id()) != p {
		return publish.ErrNotPending
	}
	return a.movePurge(next)
}

// cancelPurge stops the purge with this id, if there is one. The deletes that it has begun go on.
func (a *Account) cancelPurge(id string) (found bool, err error) {
	for p := a.purges.get(id); p != nil; p = a.purges.get(id) {
		if err = a.endPurge(p, cancelled); !errors.Is(err, publish.ErrNotPending) {
			return true, err
		}
	}
	return false, nil
}

// purgeNow returns an order as it stands. It needs the turn.
func (a *Account) purgeNow(id string) (order purgeOrder, found bool, err error) {
	if p := a.purges.get(id); p != nil {
		order = p.purgeOrder
		order.Deleted = int(p.deleted.Load())
		return order, true, nil
	}
	err = a.store.View(func(tx store.Reader) error {
		if encoded := tx.Get(store.Meta, []byte(metakey.PurgePrefix+id)); encoded != nil {
			found = true
			return cbor.Unmarshal(encoded, &order)
		}
		return nil
	})
	return order, found, err
}

func (a *Account) deletePosts(ctx context.Context, request api.Purge) (api.PurgeReceipt, error) {
	patience, cancel := context.WithTimeout(ctx, purgePatience)
	defer cancel()
	id, err := a.orderPurge(ctx, request)
	if err != nil {
		return api.PurgeReceipt{}, err
	}
	order, found, err := a.awaitPurge(patience, id)
	receipt := api.PurgeReceipt{State: api.Pending, Deleted: order.Deleted, Spared: order.Spared, Until: order.named()}
	switch {
	case err != nil:
		return api.PurgeReceipt{}, err
	case !found:
		return api.PurgeReceipt{}, api.Errorf(api.ErrNotFound, "the identity has been removed")
	case order.Stage == cancelled:
		return api.PurgeReceipt{}, errPurgeCancelled
	case order.Stage == ended:
		receipt.State = api.Saved
	case a.purges.ctx.Err() != nil:
		return api.PurgeReceipt{}, store.ErrClosed
	}
	return receipt, ctx.Err()
}

// awaitPurge returns an order once it no longer runs, or as it stands when ctx ends.
func (a *Account) awaitPurge(ctx context.Context, id string) (order purgeOrder, found bool, err error) {
	for {
		done := a.purges.takeTurn()
		p := a.purges.get(id)
		order, found, err = a.purgeNow(id)
		done()
		if p == nil || p.Stage != running || ctx.Err() != nil || a.purges.ctx.Err() != nil {
			return order, found, err
		}
		select {
		case <-p.replaced.Done():
		case <-ctx.Done():
		}
	}
}

// orderPurge checks a request, and returns the id of the order that stands for it.
func (a *Account) orderPurge(ctx context.Context, request api.Purge) (id string, err error) {
	if err := request.Check(); err != nil {
		return "", err
	}
	author, release, err := a.keyring.hold(ctx, request.As)
	if err != nil {
		return "", err
	}
	defer release()
	if err := a.checkPurgeTime(ctx, author.Key(), request); err != nil {
		return "", err
	}
	defer a.purges.takeTurn()()
	order := purgeOrder{Author: author.Key(), Import: request.Import, Until: posting.OrderAt(request.Until), Stage: running, Leaving: request.Leave}
	before, found, err := a.purgeNow(order.id())
	if err != nil {
		return "", err
	}
	now := a.publisher.Stamp()
	switch order.Accepted = now.UnixMicro(); {
	case found && !request.Until.IsZero():
		if order = before.repeated(order); order == before {
			return order.id(), nil
		}
	case request.Leave && !request.Until.IsZero():
		return "", api.Errorf(api.ErrInvalid, "an identity that leaves spares no posts, so give no until but that of an earlier reply")
	case request.Leave:
		order = order.leavingAt(now)
	case request.Until.IsZero() || request.Until.After(now):
		order.Until, order.Stamped = posting.OrderAt(now), true
		if order.Own, err = a.aboveOwnPosts(order.Author, request); err != nil {
			return "", err
		}
	}
	if moment := a.clock.Doubt(); moment != nil {
		order = order.doubted(moment, request.Until)
	}
	if len(a.purges.list()) >= maxPurges {
		return "", api.Errorf(api.ErrUnavailable, "%d purges are pending; try again later, or cancel some", maxPurges)
	}
	if known, err := a.hasImport(order.Author, order.Import); err != nil || !known && order.Import != "" {
		return "", cmp.Or(err, api.Errorf(api.ErrNotFound, "the identity %q has made no import named %q on this peer", cmp.Or(request.As, api.DefaultIdentity), order.Import))
	}
	return order.id(), a.movePurge(order)
}

// aboveOwnPosts returns the order above all of this peer's posts that a purge of all asks for, or 0.
func (a *Account) aboveOwnPosts(author posting.Key, request api.Purge) (above uint64, err error) {
	if !request.All {
		return 0, nil
	}
	own, err := a.ownPosts(author)
	for _, id := range own {
		if request.Until.IsZero() || id.Time().Before(request.Until) {
			above = max(above, id.Order()+1)
		}
	}
	return above, err
}

// withPurges adds the pending purges to a list of pending writes.
func (a *Account) withPurges(writes []api.PendingWrite) []api.PendingWrite {
	waits := map[purgeStage]api.Wait{unconfirmed: api.ForConfirmation, running: api.ForNetwork, ended: api.ForLeaving}
	for _, p := range a.purges.list() {
		writes = append(writes, api.PendingWrite{
			ID: p.id(), Kind: api.PurgeWrite, Key: p.Author.String(), Since: time.UnixMicro(p.Accepted).UTC(), Time: p.named(),
			Waiting: waits[p.Stage], Cancellable: true, Import: p.Import, Deleted: int(p.deleted.Load()),
		})
	}
	slices.SortStableFunc(writes, func(a, b api.PendingWrite) int { return a.Since.Compare(b.Since) })
	return writes
}

// forgetPurgesOf erases an author's orders as part of an update.
func forgetPurgesOf(w store.Writer, author posting.Key) error {
	orders, err := ordersIn(w)
	for _, key := range keysUnder(w, store.Meta, publish.LiftedPrefix(author)) {
		err = cmp.Or(err, w.Delete(store.Meta, key))
	}
	for _, order := range orders {
		if err == nil && order.Author == author {
			err = w.Delete(store.Meta, []byte(metakey.PurgePrefix+order.id()))
		}
	}
	return err
}

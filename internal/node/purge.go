package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
)

const (
	purgePrefix = "purge/"
	// purgeWidth deletes are under way at a time, which leaves the outbox and the upload to new posts.
	purgeWidth = 8
	// purgePatience is how long a caller waits, as for any write, and purgePause the wait after a failure.
	purgePatience, purgePause = 2 * time.Second, 2 * time.Second
)

// purgeOrder is what the store holds of a purge until it is done. Its progress needs no record: a deleted post is not listed again.
type purgeOrder struct {
	Author posting.Key `cbor:"1,keyasint"`
	Import string      `cbor:"2,keyasint,omitzero"`
	// Until and Accepted are in microseconds since 1970.
	Until    uint64 `cbor:"3,keyasint"`
	Accepted int64  `cbor:"4,keyasint"`
}

func (o purgeOrder) id() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", o.Author, o.Until, o.Import))
	return "d" + base64.RawURLEncoding.EncodeToString(sum[:15])
}

// A purge deletes many posts of one identity, across restarts.
type purge struct {
	purgeOrder
	deleted atomic.Int64
	stop    context.CancelFunc
	// done is closed when it has ended, and finished says that it was not just stopped.
	done     chan struct{}
	finished bool
}

// purges are those under way.
type purges struct {
	mu      sync.Mutex
	running map[string]*purge
	closed  bool
}

func (p *purges) list() (all []*purge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, one := range p.running {
		all = append(all, one)
	}
	return all
}

func (p *purges) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	for _, one := range p.list() {
		one.stop()
		<-one.done
	}
}

// DeletePosts deletes all of an identity's posts, or those of one import. It returns once that is done, or after 2 s.
func (n *Node) DeletePosts(ctx context.Context, request api.Purge) (api.PurgeReceipt, error) {
	patience := time.NewTimer(purgePatience)
	defer patience.Stop()
	order, err := n.orderPurge(request)
	if err != nil {
		return api.PurgeReceipt{}, explained(err)
	}
	p, receipt := n.startPurge(order), api.PurgeReceipt{State: api.Pending, Until: posting.FirstAt(order.Until).Time()}
	select {
	case <-p.done:
		if !p.finished {
			return api.PurgeReceipt{}, api.Errorf(api.ErrUnavailable, "the deleting was cancelled, or the peer is stopping")
		}
		receipt.State = api.Saved
	case <-patience.C:
	case <-ctx.Done():
	}
	receipt.Deleted = int(p.deleted.Load())
	return receipt, ctx.Err()
}

// orderPurge checks a request and puts it on disk.
func (n *Node) orderPurge(request api.Purge) (order purgeOrder, err error) {
	if err := request.Check(); err != nil {
		return order, err
	}
	author, err := n.keyring.existing(request.As)
	if err != nil {
		return order, err
	}
	until := n.publisher.Stamp()
	if !request.Until.IsZero() && request.Until.Before(until) {
		until = request.Until
	}
	order = purgeOrder{Author: author.Key(), Import: request.Import, Until: posting.OrderAt(until), Accepted: n.clock.Now().UnixMicro()}
	encoded, err := cbor.Marshal(order)
	if err != nil {
		return order, err
	}
	return order, n.cfg.Store.Update(func(w store.Writer) error {
		if order.Import != "" && len(keysUnder(w, store.Meta, importPrefix(order.Author, order.Import))) == 0 {
			return api.Errorf(api.ErrNotFound, "the identity %q has made no import named %q on this peer", cmp.Or(request.As, api.DefaultIdentity), order.Import)
		}
		w.UseReserve()
		return w.Put(store.Meta, []byte(purgePrefix+order.id()), encoded)
	})
}

func (n *Node) resumePurges() error {
	var orders []purgeOrder
	err := n.cfg.Store.View(func(tx store.Reader) error {
		for _, key := range keysUnder(tx, store.Meta, []byte(purgePrefix)) {
			var order purgeOrder
			if err := cbor.Unmarshal(tx.Get(store.Meta, key), &order); err != nil {
				return fmt.Errorf("%w: a pending delete of many posts: %w", store.ErrDamaged, err)
			}
			orders = append(orders, order)
		}
		return nil
	})
	for _, order := range orders {
		n.startPurge(order)
	}
	return err
}

// startPurge returns the purge that carries out an order.
func (n *Node) startPurge(order purgeOrder) *purge {
	n.purges.mu.Lock()
	defer n.purges.mu.Unlock()
	if p := n.purges.running[order.id()]; p != nil {
		return p
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &purge{purgeOrder: order, stop: stop, done: make(chan struct{})}
	if n.purges.closed {
		stop()
		close(p.done)
		return p
	}
	n.purges.running[order.id()] = p
	go func() {
		defer stop()
		for pause := time.Duration(0); !p.finished && quorum.Sleep(ctx, pause); pause = purgePause {
			p.finished = n.runPurge(ctx, p) == nil && n.forgetPurge(p) == nil
		}
		n.purges.mu.Lock()
		defer n.purges.mu.Unlock()
		delete(n.purges.running, order.id())
		close(p.done)
	}()
	return p
}

func (n *Node) forgetPurge(p *purge) error {
	return n.cfg.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(purgePrefix+p.id())) })
}

var errUnlisted = errors.New("too few replicas answer to list the author's posts")

// runPurge goes once through the posts that are left. One that is stuck holds up only its own worker.
func (n *Node) runPurge(ctx context.Context, p *purge) error {
	author, ok := n.keyring.byKey(p.Author)
	if !ok {
		return api.ErrNotFound
	}
	var workers errgroup.Group
	workers.SetLimit(purgeWidth)
	begun := map[posting.ID]bool{}
	err := n.eachToPurge(ctx, p.purgeOrder, func(id posting.ID) {
		if id.Order() >= p.Until || begun[id] || ctx.Err() != nil {
			return
		}
		begun[id] = true
		workers.Go(func() error {
			tombstone, err := n.publisher.Tombstone(author, id)
			for state := api.Pending; err == nil && state == api.Pending; {
				state, err = n.publisher.Delete(ctx, tombstone)
			}
			if err == nil {
				p.deleted.Add(1)
			} else if errors.Is(err, api.ErrNotFound) {
				return nil // it never reached the network
			}
			return err
		})
	})
	return cmp.Or(workers.Wait(), err, ctx.Err())
}

func (n *Node) eachToPurge(ctx context.Context, order purgeOrder, each func(posting.ID)) error {
	if order.Import != "" {
		ids, err := n.imported(order.Author, order.Import)
		for _, id := range ids {
			each(id)
		}
		return err
	}
	// The outbox comes first, since a post leaves it for the network. A delete that is in it is not yet done.
	pending, err := n.publisher.Pending()
	for _, write := range pending {
		if id, err := posting.ParseID(write.ID); err == nil && write.Kind != api.ProfileWrite && id.By(order.Author) {
			each(id)
		}
	}
	for high := new(posting.LastAt(order.Until)); high != nil && err == nil; {
		posts, next, whole := n.reader.PostsBy(ctx, order.Author, *high)
		for _, post := range posts {
			each(post.ID)
		}
		if high = next; !whole {
			err = errUnlisted
		}
	}
	return err
}

// withPurges adds the purges under way to a list of pending writes.
func (n *Node) withPurges(writes []api.PendingWrite) []api.PendingWrite {
	for _, p := range n.purges.list() {
		writes = append(writes, api.PendingWrite{
			ID: p.id(), Kind: api.PurgeWrite, Key: p.Author.String(), Since: time.UnixMicro(p.Accepted).UTC(),
			Waiting: api.ForNetwork, Cancellable: true, Import: p.Import, Deleted: int(p.deleted.Load()),
		})
	}
	slices.SortStableFunc(writes, func(a, b api.PendingWrite) int { return a.Since.Compare(b.Since) })
	return writes
}

// cancelPurge stops the purge with this id, if there is one. The deletes that it has begun go on.
func (n *Node) cancelPurge(id string) (found bool, err error) {
	for _, p := range n.purges.list() {
		if p.id() == id {
			if err = n.forgetPurge(p); err == nil {
				p.stop()
				<-p.done
			}
			return true, err
		}
	}
	return false, nil
}

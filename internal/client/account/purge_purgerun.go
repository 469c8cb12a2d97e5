package account

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// purgeWidth deletes are under way at a time, which leaves the outbox and the upload to new posts.
const purgeWidth = 8

var errUnlisted = errors.New("too few replicas answer to list the author's posts")

// purgeRun is the work of a running purge since the peer started.
type purgeRun struct {
	*purge
	account *Account
	signer  posting.Signer
	// undecided are the posts that the last sweep has left for the member to decide on.
	undecided []posting.ID

	mu sync.Mutex
	// states are those of the deletes that it has made. The pending ones wait for the rate, or for their posts.
	states map[posting.ID]api.State
}

func newPurgeRun(a *Account, p *purge) *purgeRun {
	signer, _ := a.keyring.byKey(p.Author) // an identity stays while its purge runs
	return &purgeRun{purge: p, account: a, signer: signer, states: map[posting.ID]api.State{}}
}

// run takes the order's steps until it has been replaced.
func (r *purgeRun) run() {
	for step, pause := r.firstStep(), time.Duration(0); async.Sleep(r.replaced, pause); {
		step, pause = r.stepAfter(step, r.take(r.replaced, step) == nil)
	}
}

func (r *purgeRun) take(ctx context.Context, step purgeStep) error {
	a := r.account
	if !a.clock.Confirmed() { // until the network has been heard, a cancel undoes everything
		return errUnlisted
	}
	switch step {
	case checking:
		return r.checkForCancel(ctx)
	case surveying:
		if seen := a.survey(ctx, r.Author); seen != nil {
			return a.replacePurge(r.purge, r.reached(*seen))
		}
		return errUnlisted
	case cuttingOff:
		return r.cutOff(ctx)
	case sweepingEarly, sweeping:
		return r.sweep(ctx)
	case deletingSaved:
		saved, err := a.publisher.SavedPosts(r.Author)
		return cmp.Or(err, r.deleteEach(ctx, slices.DeleteFunc(saved, r.spares)))
	default:
		a.leaveLine(r.purge)
		if err := r.deleteOwn(ctx); err != nil {
			return err
		}
		return a.endPurge(r.purge, r.undecided)
	}
}

func (r *purgeRun) spares(own posting.ID) bool { return !r.covers(own) }

// cutOff saves the cutoff. What shows goes at once, however long that takes.
func (r *purgeRun) cutOff(ctx context.Context) error {
	cutoff, err := r.signer.Tombstone(r.Cutoff)
	if err != nil {
		return err
	}
	var early sync.WaitGroup
	defer early.Wait()
	early.Go(func() { _ = r.sweep(ctx) }) // another follows
	return r.account.publisher.SaveCutoff(ctx, cutoff)
}

// sweep goes once through the author's shard.
func (r *purgeRun) sweep(ctx context.Context) error {
	a, top := r.account, posting.LastAt(r.Spares)
	if r.sparesNone() || len(r.Listed) > 0 || r.Spares == endless {
		top = shard.Top()
	}
	r.undecided = nil
	for high := &top; high != nil; {
		posts, next, whole := a.reader.PostsBy(ctx, r.Author, *high)
		if told := r.told(a.clock.Now()); told.Until != r.Until {
			return cmp.Or(a.replacePurge(r.purge, told), errUnlisted)
		}
		if err := r.deleteEach(ctx, r.sort(posts)); err != nil || !whole {
			return cmp.Or(err, errUnlisted)
		}
		high = next
	}
	return nil
}

// sort returns the listed posts that are to go, and notes the undecided ones.
func (r *purgeRun) sort(posts []*posting.Record) (taken []posting.ID) {
	for _, post := range posts {
		_, unknown := r.account.publisher.Receipt(post.ID)
		switch r.judge(post.ID, unknown == nil) {
		case take:
			r.account.publisher.Found(post) // only one replica may have it
			taken = append(taken, post.ID)
		case ask:
			r.undecided = append(r.undecided, post.ID)
		case spare:
		}
	}
	return taken
}

// ownPosts returns the posts that this peer knows of. It looks at the outbox first, since a post leaves that for a receipt.
func (a *Account) ownPosts(author posting.Key) ([]posting.ID, error) {
	unsettled, err := a.publisher.UnsettledPosts(author)
	if err != nil {
		return nil, err
	}
	saved, err := a.publisher.SavedPosts(author)
	return append(saved, unsettled...), err
}

// deleteOwn returns nil once this peer's posts are gone, and every delete of the purge is saved.
func (r *purgeRun) deleteOwn(ctx context.Context) error {
	// No replica takes the tombstone of a post that is dated ahead, so those that may be are only cancelled.
	past := posting.OrderAt(r.account.clock.Past())
	mayLieAhead := func(id posting.ID) bool { return r.covers(id) && id.Order() > past }
	if err := r.account.publisher.CancelUnsentOf(r.Author, mayLieAhead); err != nil {
		return err
	}
	own, err := r.account.ownPosts(r.Author)
	err = cmp.Or(err, r.deleteEach(ctx, slices.DeleteFunc(own, r.spares)))
	for err == nil && len(r.waiting()) > 0 && async.Sleep(ctx, purgePause) {
		err = r.deleteEach(ctx, r.waiting())
	}
	if err = cmp.Or(err, ctx.Err()); err == nil && r.sparesNone() {
		err = r.account.publisher.GiveUpRecalls(r.Author)
	}
	return err
}

// deleteEach returns once the delete of each post is saved, or has to wait.
func (r *purgeRun) deleteEach(ctx context.Context, ids []posting.ID) error {
	var workers errgroup.Group
	workers.SetLimit(purgeWidth)
	for _, id := range ids {
		workers.Go(func() error {
			tombstone, err := r.signer.Tombstone(id)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			state, err := r.account.publisher.DeleteInBulk(ctx, tombstone)
			if err != nil && !errors.Is(err, api.ErrNotFound) { // which is a post that was stopped before it left
				return err
			}
			r.note(id, state)
			return nil
		})
	}
	return workers.Wait()
}

func (r *purgeRun) note(id posting.ID, state api.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if state == api.Saved && r.states[id] != api.Saved {
		r.deleted.Add(1)
	}
	r.states[id] = state
}

func (r *purgeRun) waiting() []posting.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.states)), func(id posting.ID) bool { return r.states[id] != api.Pending })
}

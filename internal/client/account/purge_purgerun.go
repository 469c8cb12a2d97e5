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

// surveyPause lies between the first two tries at a read. A peer whose time lags learns better from each.
const surveyPause = 50 * time.Millisecond

var errUnlisted = errors.New("too few replicas answer to list the author's posts")

// purgeRun is the work of a running purge since the peer started.
type purgeRun struct {
	*purge
	account *Account
	signer  posting.Signer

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
	if !r.Begun {
		r.account.purges.runners.Go(r.holdIfOffline)
	}
	for step, pause := r.firstStep(), time.Duration(0); async.Sleep(r.replaced, pause); {
		step, pause = r.stepAfter(step, r.take(r.replaced, step) == nil)
	}
}

// holdIfOffline holds an order if nobody has answered by the time that its request must be, or that a far link needs.
func (r *purgeRun) holdIfOffline() {
	a := r.account
	wait := purgePatience*7/8 + a.reader.LinkGrace()
	if async.Sleep(r.replaced, wait) && a.reader.Endpoint.Unanswered() > wait {
		_ = a.replacePurge(r.purge, r.heldOffline()) // or else the next start does
	}
}

func (r *purgeRun) take(ctx context.Context, step purgeStep) error {
	a := r.account
	if step != beginning && !a.clock.Confirmed() { // until the network has been heard, a cancel undoes everything
		return errUnlisted
	}
	switch step {
	case checking:
		return r.checkForCancel(ctx)
	case beginning:
		return r.inTurn(ctx, r.begin)
	case sweeping:
		return r.inTurn(ctx, r.sweep)
	case numbering:
		return r.inTurn(ctx, r.number)
	case recording:
		cutoff, _ := r.signer.Tombstone(r.Record) // which is the author's
		return a.publisher.SaveCutoff(ctx, cutoff)
	case deletingSaved:
		saved, err := a.publisher.SavedPosts(r.Author)
		return cmp.Or(err, r.deleteEach(ctx, slices.DeleteFunc(saved, r.spares)))
	default:
		if err := r.deleteOwn(ctx); err != nil {
			return err
		}
		return a.replacePurge(r.purge, r.done())
	}
}

func (r *purgeRun) spares(own posting.ID) bool { return !r.covers(own) }

// inTurn keeps an author's purges from reading at once, which would fill a slow link so that none ended.
func (r *purgeRun) inTurn(ctx context.Context, read func(context.Context) error) error {
	done, err := r.account.publisher.TakeTurn(ctx, "purge "+r.Author.String())
	if err != nil {
		return err
	}
	defer done()
	return read(ctx)
}

// begin learns the network's time from the author's shard, whose replicas answer no peer that lags.
func (r *purgeRun) begin(ctx context.Context) error {
	a := r.account
	r.asking.Store(true)
	defer r.asking.Store(false)
	for pause := time.Duration(0); pause < purgePause && async.Sleep(ctx, pause); pause = 2*pause + surveyPause {
		posts, _, whole := a.reader.PostsBy(ctx, r.Author, shard.Top())
		if !a.clock.Confirmed() || !whole && len(posts) == 0 {
			continue
		}
		age := a.clock.Elapsed() - r.given
		var listed []posting.ID
		for _, post := range posts {
			if age < purgePatience {
				listed = append(listed, post.ID)
			}
		}
		return r.announce(ctx, r.begun(posting.OrderAt(a.clock.Now().Add(-age)), listed))
	}
	return errUnlisted
}

// announce saves a begun order's epoch on the author's shard, and then lets the order go on.
func (r *purgeRun) announce(ctx context.Context, order purgeOrder) error {
	a := r.account
	recalls, whole := a.reader.RecallsBy(ctx, r.Author)
	order.Epoch, order.Doubted = nextEpoch(recalls), !whole
	begun, _ := r.signer.Tombstone(posting.BegunID(r.Author, order.Epoch, order.Until)) // which is the author's
	if err := a.publisher.SaveCutoff(ctx, begun); err != nil {
		return err
	}
	return a.replacePurge(r.purge, order)
}

// number gives the order its cutoff. That of one which spares nothing must also cover the epoch that it has announced.
func (r *purgeRun) number(ctx context.Context) error {
	a, epoch := r.account, r.Epoch
	recalls, whole := []*posting.Record(nil), true
	if epoch == 0 || r.sparesNone() || r.Doubted {
		recalls, whole = a.reader.RecallsBy(ctx, r.Author)
	}
	hasItsEpoch := func(c *posting.Record) bool { return c.ID.PurgeEpoch() == epoch && c.ID.Until() != r.Until }
	switch {
	case !whole:
		return errUnlisted
	case epoch == 0 || r.sparesNone():
		epoch = nextEpoch(recalls)
	case slices.ContainsFunc(recalls, hasItsEpoch): // whose posts may be from before this purge, or after
		return a.replacePurge(r.purge, r.heldOffline())
	}
	return a.replacePurge(r.purge, r.recorded(epoch, posting.OrderAt(a.clock.Now())))
}

func nextEpoch(recalls []*posting.Record) uint16 {
	return min(epochOver(recalls, 0)+1, posting.MaxEpoch)
}

// epochOver returns the highest epoch of the purges among some recalls that cover an order.
func epochOver(recalls []*posting.Record, order uint64) (epoch uint16) {
	for _, recall := range recalls {
		if order < recall.ID.Until() {
			epoch = max(epoch, recall.ID.PurgeEpoch())
		}
	}
	return epoch
}

// sweep goes once through the author's shard.
func (r *purgeRun) sweep(ctx context.Context) error {
	a, top := r.account, posting.LastAt(max(r.Until, r.Own))
	if r.sparesNone() || len(r.Listed) > 0 {
		top = shard.Top()
	}
	for high := &top; high != nil; {
		posts, next, whole := a.reader.PostsBy(ctx, r.Author, *high)
		if r.Until > posting.OrderAt(a.clock.Now().Add(posting.ClockSlack)) { // the network's time has gone back
			return cmp.Or(a.replacePurge(r.purge, r.heldOffline()), errUnlisted)
		}
		if err := r.deleteEach(ctx, r.taken(posts)); err != nil || !whole {
			return cmp.Or(err, errUnlisted)
		}
		high = next
	}
	return r.sweepUnsettled(ctx)
}

// sweepUnsettled deletes the posts that the cutoff has taken off the author's shard. Its holders may need long to
// clear their terms, and no list shows them meanwhile.
func (r *purgeRun) sweepUnsettled(ctx context.Context) error {
	cutoff, _ := r.signer.Tombstone(r.Record)
	for r.Record.IsCutoff() {
		posts, sure := r.account.publisher.Unsettled(ctx, r.Author)
		taken := r.taken(slices.DeleteFunc(posts, r.hasDeleted)) // a liar may list those for ever
		if !sure {
			return errUnlisted
		}
		if err := r.deleteBy(ctx, cutoff, taken); err != nil || len(taken) == 0 {
			return err
		}
	}
	return nil
}

// taken returns the IDs of those of some posts that the purge deletes.
func (r *purgeRun) taken(posts []*posting.Record) (ids []posting.ID) {
	for _, post := range posts {
		_, unknown := r.account.publisher.Receipt(post.ID)
		if r.takes(post.ID, unknown == nil) && !slices.Contains(ids, post.ID) {
			r.account.publisher.Found(post) // only one replica may have it
			ids = append(ids, post.ID)
		}
	}
	return ids
}

func (r *purgeRun) hasDeleted(post *posting.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, has := r.states[post.ID]
	return has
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
	return r.deleteBy(ctx, nil, ids)
}

// deleteBy is deleteEach with the tombstones that a cutoff implies, which leave a pending post to its member's word.
func (r *purgeRun) deleteBy(ctx context.Context, cutoff *posting.Record, ids []posting.ID) error {
	var workers errgroup.Group
	workers.SetLimit(purgeWidth)
	for _, id := range ids {
		workers.Go(func() error {
			tombstone, err := r.signer.Tombstone(id)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if cutoff != nil {
				tombstone = cmp.Or(cutoff.TombstoneFor(id), tombstone)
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
	if r.states[id] = state; state != api.Saved {
		return
	}
	if _, before := r.counted.LoadOrStore(id, nil); !before {
		r.deleted.Add(1)
	}
}

func (r *purgeRun) waiting() []posting.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.states)), func(id posting.ID) bool { return r.states[id] != api.Pending })
}

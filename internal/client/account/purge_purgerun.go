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
	"github.com/murmur-search/murmur/internal/client/search"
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
		return a.publisher.SaveCutoff(ctx, r.cutoff())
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

// cutoff returns that of an order which has one.
func (r *purgeRun) cutoff() *posting.Record {
	if r.isApps() {
		signed, _ := posting.Parse(r.Signed) // it was verified
		return signed
	}
	cutoff, _ := r.signer.Tombstone(r.Record) // which is the author's
	return cutoff
}

// tombstone returns a post's. That of a cutoff, if implied is set, leaves a pending post to its member's word.
func (r *purgeRun) tombstone(id posting.ID, implied bool) (*posting.Record, error) {
	if (implied || r.isApps()) && r.Record.Purges(id) {
		return r.cutoff().TombstoneFor(id), nil
	}
	return r.signer.Tombstone(id)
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
		page := a.reader.PostsBy(ctx, r.Author, shard.Top())
		if !a.clock.Confirmed() || page.Waits() && len(page.Posts) == 0 {
			continue
		}
		age := a.clock.Elapsed() - r.given
		var listed []posting.ID
		for _, post := range page.Posts {
			if age < purgePatience {
				listed = append(listed, post.ID)
			}
		}
		return r.announce(ctx, r.begun(posting.OrderAt(a.clock.Now().Add(-age)), listed), page)
	}
	return errUnlisted
}

// announce saves a begun order's epoch on the author's shard, and then lets the order go on.
func (r *purgeRun) announce(ctx context.Context, order purgeOrder, first search.Listing) error {
	a := r.account
	lost, err := a.lostEpoch(ctx, r.Author, first)
	if err != nil {
		return err
	}
	recalls, whole := a.reader.RecallsBy(ctx, r.Author)
	order.Epoch, order.Doubted = max(nextEpoch(recalls), min(lost+1, posting.MaxEpoch)), !whole
	begun, _ := r.signer.Tombstone(posting.BegunID(r.Author, order.Epoch, order.Until)) // which is the author's
	if err := a.publisher.SaveCutoff(ctx, begun); err != nil {
		return err
	}
	return a.replacePurge(r.purge, order)
}

// lostEpoch returns the highest among an author's posts, if their shard may have lost the purge that began it.
func (a *Account) lostEpoch(ctx context.Context, author posting.Key, page search.Listing) (epoch uint16, err error) {
	oldest := page.Completeness
	if page.Next != nil {
		_, oldest = a.reader.Locate(ctx, shard.Author(author, shard.Posts), posting.FirstAt(1))
	}
	if !oldest.HasLoss() {
		return 0, nil
	}
	for ; !page.Waits(); page = a.reader.PostsBy(ctx, author, *page.Next) {
		for _, post := range page.Posts {
			epoch = max(epoch, post.ID.Epoch())
		}
		if page.Next == nil {
			return epoch, nil
		}
	}
	return 0, errUnlisted
}

// number gives the order its cutoff. That of one which spares nothing must also cover the epoch that it has announced.
func (r *purgeRun) number(ctx context.Context) error {
	a, epoch := r.account, r.Epoch
	recalls, whole := []*posting.Record(nil), true
	if epoch == 0 || r.sparesNone() || r.Doubted {
		recalls, whole = a.reader.RecallsBy(ctx, r.Author)
	}
	hasItsEpoch := func(c *posting.Record) bool { return c.ID.PurgeEpoch() >= epoch && c.ID.Until() != r.Until }
	switch {
	case !whole:
		return errUnlisted
	case epoch == 0 || r.sparesNone():
		epoch = max(epoch, nextEpoch(recalls))
	case slices.ContainsFunc(recalls, hasItsEpoch): // whose posts may be from before this purge, or after
		return a.replacePurge(r.purge, r.heldOffline())
	}
	return a.replacePurge(r.purge, r.recorded(epoch, posting.OrderAt(a.clock.Now())))
}

func nextEpoch(recalls []*posting.Record) (epoch uint16) {
	for _, recall := range recalls {
		epoch = max(epoch, recall.ID.PurgeEpoch())
	}
	return min(epoch+1, posting.MaxEpoch)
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
	// So are removals, which show nothing, and whose tombstones would each wait for a slot.
	past := posting.OrderAt(r.account.clock.Past())
	needsNoDelete := func(post *posting.Record) bool {
		return r.covers(post.ID) && (post.ID.Order() > past || posting.RemovesFrom(post.Text, post.Labels) != "")
	}
	if err := r.account.publisher.CancelUnsentOf(r.Author, needsNoDelete); err != nil {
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
	return r.deleteBy(ctx, false, ids)
}

// deleteBy is deleteEach, with the tombstones that the cutoff implies if so told.
func (r *purgeRun) deleteBy(ctx context.Context, implied bool, ids []posting.ID) error {
	var workers errgroup.Group
	workers.SetLimit(purgeWidth)
	for _, id := range ids {
		workers.Go(func() error {
			tombstone, err := r.tombstone(id, implied)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			count := r.noteCounted(id)
			if r.account.publisher.IsSetRecord(id) { // which is no post to its member
				count = nil
				r.counted.Store(id, nil)
			}
			state, err := r.account.publisher.DeleteInBulk(ctx, tombstone, count)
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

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
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// purgeWidth deletes are under way at a time, which leaves the outbox and the upload to new posts.
const purgeWidth = 8

var errUnlisted = errors.New("too few replicas answer to list the author's posts")

// purgeRun is the work of a running purge since the peer started.
type purgeRun struct {
	*purge
	account *Account
	signer  posting.Signer
	// settles is when the posts that the cutoff did not stop are sure to be listed. It is zero until that is saved.
	settles time.Time
	// dateHolds says that the cutoff is known to be late enough.
	dateHolds bool

	mu sync.Mutex
	// states are those of the deletes that it has made. The pending ones wait for the rate, or for their posts.
	states map[posting.ID]api.State
}

func newPurgeRun(a *Account, p *purge) *purgeRun {
	signer, _ := a.keyring.byKey(p.Author) // an identity stays while its purge runs
	return &purgeRun{purge: p, account: a, signer: signer, dateHolds: !p.sparesNone() || p.Redated, states: map[posting.ID]api.State{}}
}

// datePurge settles what a doubted order covers, if the network's time is known by now. It has barred new posts
// meanwhile, so all that this peer has were made before it, whatever their dates.
func (a *Account) datePurge(p *purge) error {
	accepted, _, known := a.clock.When(p.Doubt) // the earliest, since a delete is final
	if !known {
		return nil
	}
	now, atLeast := a.clock.Now(), uint64(0)
	if p.sparesNone() {
		accepted = now
	}
	// To reach a post that is dated ahead, the order would have to take the later posts of other devices.
	err := a.publisher.CancelUnsentOf(p.Author, func(id posting.ID, _ int64) bool { return p.covers(id) && id.Time().After(accepted) })
	if err != nil {
		return err
	}
	own, err := a.ownPosts(p.Author)
	if err != nil {
		return err
	}
	for _, id := range own {
		if p.covers(id) && id.Time().Before(now.Add(posting.ClockSlack)) {
			atLeast = max(atLeast, id.Order()+1)
		}
	}
	return a.replacePurge(p, p.dated(accepted, atLeast))
}

// missesByDate reports whether a post was made before a purge of everything so far, and only a fast clock has dated it later.
func (p *purge) missesByDate(id posting.ID, accepted int64) bool {
	datedAhead := id.Time().After(time.UnixMicro(accepted).Add(publish.FutureSlack))
	meant := p.Stamped && accepted <= p.Accepted && datedAhead && (p.Import == "" || p.members[id])
	return id.Order() >= p.Until && (meant || p.Leaving)
}

// attempt returns nil once every post is deleted. Those that show go first: the ones in the outbox are barred meanwhile.
func (r *purgeRun) attempt(ctx context.Context) error {
	err := r.account.publisher.CancelUnsentOf(r.Author, r.missesByDate)
	if err == nil && !r.dateHolds {
		err = r.checkDate(ctx)
	}
	if err != nil {
		return err
	}
	if r.Import == "" {
		err = r.deleteListed(ctx)
	} else {
		var saved []posting.ID
		if saved, err = r.account.publisher.SavedPosts(r.Author); err == nil {
			err = r.deleteEach(ctx, saved)
		}
	}
	if err == nil {
		err = r.deleteOwn(ctx)
	}
	for err == nil && len(r.waiting()) > 0 && quorum.Sleep(ctx, purgePause) {
		err = r.deleteEach(ctx, r.waiting())
	}
	if err == nil && !r.dateHolds {
		err = errUnlisted
	}
	if err == nil && r.sparesNone() {
		err = r.account.publisher.GiveUpRecalls(r.Author)
	}
	if err == nil && !r.settles.IsZero() {
		err = r.save(ctx, r.cutoff().Sequel())
	}
	return cmp.Or(err, ctx.Err())
}

// checkDate dates a leaving anew if its cutoff may be too early. Replicas flag their pages for a reader whose time lags,
// so the clock can be believed once the newest posts are listed.
func (r *purgeRun) checkDate(ctx context.Context) error {
	if _, _, whole := r.account.reader.PostsBy(ctx, r.Author, shard.Top()); !whole {
		return nil
	}
	now := r.account.publisher.Stamp()
	if r.dateHolds = now.Sub(posting.FirstAt(r.Until).Time()).Abs() <= posting.ClockSlack; r.dateHolds {
		return nil
	}
	// A cancel lifts only the last cutoff.
	err := store.UpdateFromReserve(r.account.store, func(w store.Writer) error { return publish.Lift(w, r.Author, r.cutoff()) })
	if err != nil {
		return err
	}
	next := r.leavingAt(now)
	next.Named, next.Redated, next.Settled, next.Deleted = cmp.Or(r.Named, r.Until), true, false, int(r.deleted.Load())
	return cmp.Or(r.account.replacePurge(r.purge, next), ctx.Err())
}

func (r *purgeRun) save(ctx context.Context, cutoff posting.ID) error {
	tombstone, err := r.signer.Tombstone(cutoff)
	if err != nil {
		return err
	}
	return r.account.publisher.SaveCutoff(ctx, tombstone)
}

// deleteListed deletes what the network has. Any folder may have been copied, so there is always a cutoff.
func (r *purgeRun) deleteListed(ctx context.Context) error {
	if r.settles.IsZero() || time.Now().Before(r.settles) {
		// What shows goes at once, however long the cutoff takes.
		var first errgroup.Group
		first.Go(func() error { return r.saveCutoff(ctx) })
		first.Go(func() error { return r.sweep(ctx) })
		if err := first.Wait(); err != nil {
			return err
		}
		quorum.Sleep(ctx, time.Until(r.settles))
	}
	return r.sweep(ctx)
}

func (r *purgeRun) saveCutoff(ctx context.Context) error {
	if !r.settles.IsZero() {
		return nil
	}
	if err := r.save(ctx, r.cutoff()); err != nil {
		return err
	}
	// This peer knows its own latest posts, but must wait for those of other devices.
	if r.settles = time.Now(); !r.Settled && r.account.mayBeElsewhere(r.Author) {
		r.settles = r.settles.Add(api.PurgeSettles)
	}
	return nil
}

// sweep goes once through the author's shard.
func (r *purgeRun) sweep(ctx context.Context) error {
	top := posting.LastAt(r.Until)
	if r.sparesNone() {
		top = shard.Top()
	}
	for high := &top; high != nil; {
		posts, next, whole := r.account.reader.PostsBy(ctx, r.Author, *high)
		var ids []posting.ID
		for _, post := range posts {
			r.account.publisher.Found(post) // only one replica may have it
			ids = append(ids, post.ID)
		}
		if err := r.deleteEach(ctx, ids); err != nil || !whole {
			return cmp.Or(err, errUnlisted)
		}
		high = next
	}
	return nil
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

func (r *purgeRun) deleteOwn(ctx context.Context) error {
	own, err := r.account.ownPosts(r.Author)
	if err != nil {
		return err
	}
	return r.deleteEach(ctx, own)
}

// deleteEach returns once the delete of each post that the purge covers is saved, or has to wait.
func (r *purgeRun) deleteEach(ctx context.Context, ids []posting.ID) error {
	var workers errgroup.Group
	workers.SetLimit(purgeWidth)
	for _, id := range ids {
		if !r.covers(id) {
			continue
		}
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

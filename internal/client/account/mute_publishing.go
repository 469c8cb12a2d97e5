package account

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Only the latest change of a set may write. A change begins, reads and writes in the set's turn, so it
// finds all that the earlier ones will ever post or delete.

// postsPerRead bounds the posts that a change makes before it looks again for another device's withdrawal.
const postsPerRead = 2 * keyset.PackSize

var (
	errChangeStopped = api.Errorf(api.ErrConflict,
		"this change of the list has been stopped, by a later one or by a restart of the peer")
	errListWithdrawn = api.Errorf(api.ErrConflict, "the list has been withdrawn since this change began")
	errJustPurged    = api.Errorf(api.ErrUnavailable, "the identity's posts have only just been purged; try again")
	errListWaits     = api.Errorf(api.ErrUnavailable,
		"this change must wait for the list's pending writes; repeat it once they are saved, and confirm any that is held")
	errMayReturn = api.Errorf(api.ErrUnavailable, "the network has lost records of the list, and a key that is taken "+
		"off could return with them; repeat this once they are back, or the loss is accepted")
	errEntryNeeded = api.Errorf(api.ErrConflict,
		"this write keeps a key on a list while another is taken off, and makes nothing public that was not")
)

// listChange is a change under way. Its fields are guarded by the set's turn.
type listChange struct {
	api.MuteListChange
	*keyset.Change
	ownSet
	// named are those of unmuted and unfollowed that its removals name.
	unmuted, unfollowed, named keySet
	// checked says that the list's size has been found to be within bounds.
	checked bool
}

type listChanges struct {
	mu     sync.Mutex
	latest map[setName]*listChange
}

// replace hands the earlier change's writes on to the next.
func (l *listChanges) replace(next *listChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.latest[next.setName]; last != nil {
		next.written = last.written
	}
	l.latest[next.setName] = next
}

func (l *listChanges) of(name setName) *listChange {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest[name]
}

func (l *listChanges) find(id string) (*listChange, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, change := range l.latest {
		if change.ID == id {
			return change, nil
		}
	}
	return nil, errChangeStopped
}

func (a *Account) takeListTurn(ctx context.Context, name setName) (done func(), err error) {
	return a.publisher.TakeTurn(ctx, name.label+" "+name.owner.String())
}

// inListChange does some of a change's work in its set's turn, unless the change has been stopped.
func inListChange[T any](ctx context.Context, a *Account, id string, work func(*listChange) (T, error)) (T, error) {
	var none T
	change, err := a.listChanges.find(id)
	if err != nil {
		return none, err
	}
	done, err := a.takeListTurn(ctx, change.setName)
	if err != nil {
		return none, err
	}
	defer done()
	if _, err := a.listChanges.find(id); err != nil {
		return none, err
	}
	return work(change)
}

// BeginMuteListChange fixes the keys of a change, and stops the identity's earlier one.
func (a *Account) BeginMuteListChange(ctx context.Context, as string, public bool) (*api.MuteListChange, error) {
	return unlessStalled(a, func() (*api.MuteListChange, error) { return a.beginListChange(ctx, as, public) })
}

func (a *Account) beginListChange(ctx context.Context, as string, public bool) (*api.MuteListChange, error) {
	owner, err := a.Viewer(as)
	if err != nil {
		return nil, err
	}
	c := &listChange{Change: keyset.Withdraw(api.MuteListLabel)}
	if own := a.muteBook().ByOwner[owner]; public {
		c.unmuted = own.Spared.without(own.Delisted)
		c.Change = keyset.Update(api.MuteListLabel, own.Muted, c.unmuted)
		c.Muted, c.Unmuted = own.Muted.inHex(), c.unmuted.inHex()
	}
	if owner == (posting.Key{}) && len(c.Muted) > 0 {
		if owner, err = a.keyOfWriter(ctx, as); err != nil {
			return nil, err
		}
	}
	c.Public = public
	return a.begin(ctx, c, setName{owner, api.MuteListLabel})
}

// keyOfWriter returns the key of a local identity, and makes the default one if need be.
func (a *Account) keyOfWriter(ctx context.Context, as string) (posting.Key, error) {
	made, release, err := a.keyring.holdOrMake(ctx, as)
	if err != nil {
		return posting.Key{}, err
	}
	defer release()
	return made.Key(), nil
}

func (a *Account) begin(ctx context.Context, c *listChange, name setName) (*api.MuteListChange, error) {
	c.ID, c.Key = rand.Text(), name.owner.String()
	c.ownSet = ownSet{setName: name, written: map[posting.ID]*ownWrite{}}
	done, err := a.takeListTurn(ctx, name)
	if err != nil {
		return nil, err
	}
	defer done()
	if name.label == api.MuteListLabel { // only now has the earlier change noted its last post
		c.Renewing(a.muteBook().ByOwner[name.owner].Fresh)
	}
	a.listChanges.replace(c)
	return new(c.MuteListChange), nil
}

// MakeMuteListChange carries out a change, or returns its next writes if an app holds the key.
func (a *Account) MakeMuteListChange(ctx context.Context, asked *api.MuteListChange) (api.MuteListReceipt, error) {
	change, err := a.listChanges.find(asked.ID)
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	next := func() (api.MuteListReceipt, error) { return a.nextListWrites(ctx, change.ID) }
	if _, here := a.keyring.byKey(change.owner); !here {
		return next()
	}
	done, err := a.publisher.TakeTurn(ctx, "list change "+change.ID) // a retry may overtake its first request
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	defer done()
	return api.CarryOut(next, func(write api.Write) error {
		_, err := unlessStalled(a, func() (api.Outcome, error) { return a.signInChange(ctx, change, write) })
		return err
	})
}

func (a *Account) signInChange(ctx context.Context, c *listChange, write api.Write) (api.Outcome, error) {
	author, release, err := a.keyring.holdOrMake(ctx, c.Key)
	if err != nil {
		return api.Outcome{}, err
	}
	defer release()
	record, err := a.compose(ctx, author, write, versions{}, a.purgesOver(ctx, author.Key(), write.Post))
	if err != nil {
		return api.Outcome{}, err
	}
	isNew := write.Post != nil && write.Post.Time.IsZero()
	return a.writeInChange(publish.Asked(ctx), c.ID, record, publish.Origin{New: isNew, Dated: !isNew})
}

// writeInChange holds the turn until the write is saved or in the outbox, even if its caller has gone.
func (a *Account) writeInChange(
	ctx context.Context, id string, record *posting.Record, origin publish.Origin,
) (api.Outcome, error) {
	return inListChange(ctx, a, id, func(c *listChange) (outcome api.Outcome, err error) {
		switch whole := context.WithoutCancel(ctx); {
		case ctx.Err() != nil:
			return outcome, ctx.Err()
		case record.Author != c.owner || record.ID.IsCutoff() || record.Kind != posting.Tombstone && !record.IsSetRecord():
			return outcome, api.Errorf(api.ErrInvalid, "this write is no part of that change of a list")
		case record.Kind == posting.Tombstone:
			read := c.read[record.ID.String()]
			if post, err := posting.Assemble(a.rules.ID(), read.Signed, read.Signature); err == nil {
				a.publisher.Found(post) // or a pending delete of another device's record could not say what it is for
			}
			if outcome.State, err = a.publisher.Delete(whole, record); err == nil {
				c.written[record.ID] = &ownWrite{}
			}
			return outcome, err
		case len(record.Payload) > len(c.owner) && a.publisher.EpochAt(c.owner, keyset.EntryTime(record.ID.Time())) > 0:
			return outcome, errJustPurged // that purge would take the pack's entries
		case posting.RemovesFrom(record.Text, record.Labels) != "":
			return a.postRemoval(whole, c, record, origin)
		default:
			origin.Imported = c.Public // so that a long list leaves the member some of the rate
			receipt, err := a.post(whole, record, origin)
			if err != nil {
				return outcome, err
			}
			if c.Posted(a.setRecord(record)); receipt.State != api.Deleted {
				c.written[record.ID] = &ownWrite{post: record}
			}
			a.watchWithdrawal(record)
			a.noteRenewed(c, a.setRecord(record))
			return api.Outcome{State: receipt.State, Post: &receipt}, nil
		}
	})
}

// nextListWrites gives pending records as long to be saved as a saved post has to show, if the change waits for any.
func (a *Account) nextListWrites(ctx context.Context, id string) (api.MuteListReceipt, error) {
	for began := time.Now(); ; {
		receipt, err := inListChange(ctx, a, id, func(c *listChange) (api.MuteListReceipt, error) { return a.plan(ctx, c) })
		if !errors.Is(err, errListWaits) || time.Since(began) > showsWithin || !async.Sleep(ctx, time.Second) {
			return receipt, Explained(err)
		}
	}
}

func (a *Account) plan(ctx context.Context, c *listChange) (api.MuteListReceipt, error) {
	receipt := api.MuteListReceipt{Key: c.Key, State: api.Saved}
	if c.owner == (posting.Key{}) && !c.Public { // an identity that is yet to be made has no list
		return receipt, nil
	}
	set, pending, err := a.view(ctx, &c.ownSet)
	if err == nil {
		err = c.checkSize(set)
	}
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	if c.label == api.FollowsLabel {
		a.follows.Set(c.owner, c.copyOf(set))
	}
	gap, _ := c.copied.Gap()
	c.Over(gap, a.clock.Now())
	step, err := c.Next(set)
	if len(step.Deletes) == 0 && !step.Waits && !slices.ContainsFunc(step.Posts, keyset.Record.IsUnpacked) {
		step.Posts = append(a.removalsDue(c), step.Posts...)
	}
	receipt.Listed, receipt.Writes = c.Size(set), c.writesOf(step)
	switch {
	case err != nil:
		return api.MuteListReceipt{}, errListWithdrawn
	case len(receipt.Writes) == 0 && step.Waits:
		return api.MuteListReceipt{}, errListWaits
	case len(receipt.Writes) == 0 && c.mayBeUndone():
		return api.MuteListReceipt{}, errMayReturn
	case len(receipt.Writes) == 0 && len(c.unmuted) > 0:
		a.noteDelisted(c.owner, c.unmuted)
	}
	if pending || len(receipt.Writes) > 0 {
		receipt.State = api.Pending
	}
	return receipt, nil
}

// mayBeUndone reports whether a lost record may have a key that it removes. That holds even for a key which it finds.
func (c *listChange) mayBeUndone() bool {
	return c.copied.IsLost() && (!c.Public || len(c.unmuted)+len(c.unfollowed) > 0)
}

// checkSize judges only the first read, so that other devices' changes stop none halfway.
func (c *listChange) checkSize(set keyset.Set) error {
	switch size, had := c.Size(set), len(set.Keys()); {
	case c.checked || !c.Public:
	case size+had == 0 && c.label == api.MuteListLabel && !c.mayBeUndone():
		return api.Errorf(api.ErrInvalid, "the identity has muted nobody on this peer, and has no list")
	case size > max(c.maxKeys(), had):
		return api.Errorf(api.ErrInvalid, "a list holds at most %d keys, and this one would have %d", c.maxKeys(), size)
	}
	c.checked = true
	return nil
}

// writesOf puts first what takes keys off the list: a withdrawal's post, or any other change's deletes.
func (c *listChange) writesOf(step keyset.Step) []api.Write {
	var posts, deletes []api.Write
	for _, r := range step.Posts[:min(len(step.Posts), postsPerRead)] {
		posts = append(posts, api.Write{Key: c.Key, Post: &api.Draft{Time: r.Time, Labels: r.Labels, Payload: r.Payload}})
	}
	for _, id := range step.Deletes {
		deletes = append(deletes, api.Write{Key: c.Key, Delete: id})
	}
	if c.Public {
		return slices.Concat(deletes, posts)
	}
	return slices.Concat(posts, deletes)
}

// noteDelisted keeps a change's unmutes out of the later ones, once their writes are saved or in the outbox.
func (a *Account) noteDelisted(owner posting.Key, keys keySet) {
	_ = a.changeMutes(func(book *muteBook) error { // the list is saved all the same
		book.setDelisted(owner, keys)
		return nil
	})
}

// noteRenewed spares later publishings the keys of a post, so that a repeat goes on from there.
func (a *Account) noteRenewed(c *listChange, r keyset.Record) {
	keys := setOf(r.Keys()).within(a.muteBook().ByOwner[c.owner].Fresh)
	if c.label == api.MuteListLabel && !r.IsUnpacked() && len(keys) > 0 {
		_ = a.changeMutes(func(book *muteBook) error { // or the next publishing renews them again
			book.setFresh(c.owner, keys, false)
			return nil
		})
	}
}

// isNeededEntry reports whether a pending write is an entry of a pack. To cancel that would take its key off the list.
func isNeededEntry(w api.PendingWrite) bool {
	return w.Kind == api.PostWrite && w.Held != api.ByLoss && keyset.Record{Labels: w.Labels}.IsUnpacked()
}

// beforeCancel refuses to cancel a needed entry. If a delete is cancelled, a list may keep keys that were noted as
// taken off, so the identity's unmutes count again. If a post is, its mutes do.
func (a *Account) beforeCancel(pendingID string) error {
	writes, err := a.publisher.Pending()
	for _, write := range writes {
		owner, _ := posting.ParseKey(write.Key) // this peer wrote it
		switch {
		case write.ID != pendingID:
		case isNeededEntry(write):
			return errEntryNeeded
		case write.Kind == api.PostWrite && posting.SetOf(write.Text, write.Labels) == api.MuteListLabel:
			return a.changeMutes(func(book *muteBook) error {
				book.setFresh(owner, setOf(keyset.Record{Payload: write.Payload}.Keys()), true)
				return nil
			})
		case write.Kind == api.DeleteWrite && write.Text == "":
			return a.countUnmutesAgain(owner)
		}
	}
	return err
}

func (a *Account) countUnmutesAgain(owner posting.Key) error {
	if len(a.muteBook().ByOwner[owner].Delisted) == 0 {
		return nil
	}
	return a.changeMutes(func(book *muteBook) error {
		book.forgetDelisted(owner)
		return nil
	})
}

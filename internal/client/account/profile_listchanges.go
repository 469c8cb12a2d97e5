package account

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Only the latest change of a key's list of mutes may write. Each write holds a turn until it is in the outbox,
// and a change begins in that turn too. So a change finds all that the earlier ones will ever post or delete.

var errChangeStopped = api.Errorf(api.ErrConflict,
	"this change of the list has been stopped, by a later one or by a restart of the peer")

type listChanges struct {
	mu     sync.Mutex
	latest map[posting.Key]*api.MuteListChange
}

func (l *listChanges) set(owner posting.Key, change *api.MuteListChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest[owner] = change
}

// of returns a key's latest change, or an empty one.
func (l *listChanges) of(owner posting.Key) *api.MuteListChange {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.latest[owner], &api.MuteListChange{})
}

func (l *listChanges) find(id string) (*api.MuteListChange, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, change := range l.latest {
		if change.ID == id {
			return change, nil
		}
	}
	return nil, errChangeStopped
}

func (a *Account) takeListTurn(ctx context.Context, change *api.MuteListChange) (done func(), err error) {
	return a.publisher.TakeTurn(ctx, "list "+change.Key)
}

// takeEditingTurn lasts from a change's first read to its last.
func (a *Account) takeEditingTurn(ctx context.Context, change *api.MuteListChange) (done func(), err error) {
	return a.publisher.TakeTurn(ctx, "list change "+change.Key)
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
	change := &api.MuteListChange{ID: rand.Text(), Public: public}
	if own := a.muteBook().ByOwner[owner]; public {
		change.Muted, change.Unmuted = own.Muted.inHex(), own.Spared.without(own.Delisted).inHex()
	}
	if owner == (posting.Key{}) && len(change.Muted) > 0 {
		made, release, err := a.keyring.holdOrMake(ctx, as)
		if err != nil {
			return nil, err
		}
		release()
		owner = made.Key()
	}
	change.Key = owner.String()
	if _, here := a.keyring.byKey(owner); !here && owner != (posting.Key{}) {
		if err := a.informApp(ctx, owner, change); err != nil {
			return nil, err
		}
	}
	done, err := a.takeListTurn(ctx, change)
	if err != nil {
		return nil, err
	}
	defer done()
	a.listChanges.set(owner, new(*change))
	return change, nil
}

// informApp gives a change what its app needs in order to leave the note of a withdrawal, or to go by the last one.
func (a *Account) informApp(ctx context.Context, owner posting.Key, change *api.MuteListChange) (err error) {
	switch {
	case change.Public:
		var last api.Withdrawal
		last, err = a.lastWithdrawal(ctx, owner)
		change.Withdrawn = last.At
	case a.clock.Confirmed():
		change.Note = posting.WithdrawalID(owner, a.clock.Now()).String()
	default:
		err = errTimeUnheard
	}
	return err
}

func (a *Account) lastWithdrawal(ctx context.Context, owner posting.Key) (_ api.Withdrawal, err error) {
	last, whole := a.publisher.LastWithdrawal(ctx, owner)
	if !whole {
		err = api.Errorf(api.ErrUnavailable, "too few replicas answer to tell whether the list was withdrawn; try again")
	}
	return last, err
}

// inListChange makes one write of a change, unless that has been stopped.
func inListChange[T any](
	ctx context.Context, a *Account, id string, write func(context.Context) (T, error),
) (reply T, err error) {
	change, err := a.listChanges.find(id)
	if err != nil {
		return reply, err
	}
	done, err := a.takeListTurn(ctx, change)
	if err != nil {
		return reply, err
	}
	defer done()
	if _, err := a.listChanges.find(id); err != nil || ctx.Err() != nil {
		return reply, cmp.Or(err, ctx.Err())
	}
	return write(context.WithoutCancel(ctx))
}

// ChangeMuteList carries out a local identity's change, and reads its list with find.
func (a *Account) ChangeMuteList(ctx context.Context, id string, find api.Searcher) (api.MuteListReceipt, error) {
	change, err := a.listChanges.find(id)
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	done, err := a.takeEditingTurn(ctx, change) // a retry may overtake its first request
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	defer done()
	if _, err := a.listChanges.find(id); err != nil {
		return api.MuteListReceipt{}, err
	}
	noted := change.Public || a.noteWithdrawal(ctx, change) == nil
	receipt, err := change.Make(ctx, &listWriter{Account: a, change: change, search: find})
	if err == nil && !noted {
		return api.MuteListReceipt{}, api.ErrWithdrawalUnnoted
	}
	if err == nil && len(change.Unmuted) > 0 {
		a.noteDelisted(change)
	}
	return receipt, err
}

func (a *Account) noteWithdrawal(ctx context.Context, change *api.MuteListChange) error {
	ctx, cancel := context.WithTimeout(ctx, 2*(search.Deadline+a.reader.LinkGrace()))
	defer cancel()
	owner, _ := posting.ParseKey(change.Key) // this peer wrote it
	return a.publisher.NoteWithdrawal(ctx, owner)
}

// settleCopy works apart from the copy's own write, which ends ctx if it is deleted.
func (a *Account) settleCopy(ctx context.Context, pending *posting.Record) error {
	change := &api.MuteListChange{Key: pending.Author.String()}
	done, err := a.takeEditingTurn(ctx, change)
	if err != nil {
		return err
	}
	settled := make(chan struct{})
	if !a.chores.TryGo(func() {
		defer close(settled)
		defer done()
		err = api.SettleMuteListCopy(a.ctx, &listWriter{Account: a, change: change, search: a.searchList}, pending)
	}) {
		done()
		return api.ErrStopped
	}
	if !async.Await(ctx, settled) {
		return ctx.Err()
	}
	return cmp.Or(ctx.Err(), err)
}

// noteDelisted keeps a change's unmutes out of the later ones, once all of its writes are saved or in the outbox.
func (a *Account) noteDelisted(change *api.MuteListChange) {
	owner, _ := posting.ParseKey(change.Key) // this peer wrote these keys
	keys := make(keySet, len(change.Unmuted))
	for i, hexKey := range change.Unmuted {
		keys[i], _ = posting.ParseKey(hexKey)
	}
	_ = a.changeMutes(func(book *muteBook) error { // the list is saved all the same
		book.setDelisted(owner, keys)
		return nil
	})
}

// cancelledWith returns the IDs of the pending writes of a list that must be cancelled before one, and after it.
// The deletes that wait for a new part would take keys that were to stay. A copy would make its batch's deletes again.
func cancelledWith(id string, writes []api.PendingWrite) (deletes, copies []string) {
	writes = slices.DeleteFunc(writes, func(w api.PendingWrite) bool {
		return !w.Cancellable || !api.IsMuteListPart(w.Text, w.Labels)
	})
	at := slices.IndexFunc(writes, func(w api.PendingWrite) bool { return w.ID == id })
	if at < 0 {
		return nil, nil
	}
	asked, staying := writes[at], map[string]bool{}
	waits := func(w api.PendingWrite) bool {
		return asked.Kind == api.PostWrite && w.Key == asked.Key &&
			(!w.Since.Before(asked.Since) || api.MuteListBatchOf(w) == api.MuteListBatchOf(asked))
	}
	for _, w := range writes {
		if w.Kind == api.DeleteWrite && (w.ID == id || waits(w)) {
			staying[api.MuteListBatchOf(w)] = true
		}
	}
	for _, w := range writes {
		switch {
		case w.ID == id || !staying[api.MuteListBatchOf(w)]:
		case w.Kind == api.DeleteWrite:
			deletes = append(deletes, w.ID)
		case api.IsMuteListCopy(w.Labels):
			copies = append(copies, w.ID)
		}
	}
	return deletes, copies
}

// cancelWrite takes a write out of the outbox, with any of a list that depend on it.
func (a *Account) cancelWrite(ctx context.Context, id string) (state api.State, err error) {
	writes, err := a.publisher.Pending()
	if err != nil {
		return "", err
	}
	deletes, copies := cancelledWith(id, writes)
	for _, next := range append(deletes, id) {
		if err := a.reviveUnmutes(next); err != nil {
			return "", err
		}
		if state, err = a.publisher.Cancel(ctx, next); err != nil {
			return "", err
		}
	}
	for _, next := range copies {
		_, _ = a.publisher.Cancel(ctx, next) // or it stays listed as pending
	}
	return state, nil
}

// reviveUnmutes comes before a pending write is cancelled. If that may delete a part, the list keeps keys that were
// noted as taken off.
func (a *Account) reviveUnmutes(pendingID string) error {
	writes, err := a.publisher.Pending()
	for _, write := range writes {
		owner, _ := posting.ParseKey(write.Key) // this peer wrote it
		mayDelist := write.ID == pendingID && write.Kind == api.DeleteWrite && write.Text == ""
		if mayDelist && len(a.muteBook().ByOwner[owner].Delisted) > 0 {
			return a.changeMutes(func(book *muteBook) error {
				book.forgetDelisted(owner)
				return nil
			})
		}
	}
	return err
}

type listWriter struct {
	*Account
	change *api.MuteListChange
	search api.Searcher
	// withdrawn is the time of the latest withdrawal that it has read of.
	withdrawn time.Time
}

// writeList makes one write. One that settles a copy belongs to no request, so no later change stops it.
func writeList[T any](ctx context.Context, w *listWriter, write func(context.Context) (T, error)) (T, error) {
	if w.change.ID == "" {
		return write(ctx)
	}
	return inListChange(ctx, w.Account, w.change.ID, write)
}

func (w *listWriter) LastWithdrawal(ctx context.Context) (api.Withdrawal, error) {
	owner, _ := posting.ParseKey(w.change.Key) // this peer wrote it
	last, err := w.lastWithdrawal(ctx, owner)
	w.withdrawn = last.At
	return last, err
}

func (w *listWriter) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	return w.search(ctx, request)
}

func (w *listWriter) Post(ctx context.Context, encodedID string) (api.Answer[api.Post], error) {
	id, _ := parseID(encodedID) // it is from a receipt
	return w.reader.Post(ctx, id)
}

func (w *listWriter) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	draft.As = w.change.Key
	return writeList(ctx, w, func(ctx context.Context) (api.Receipt, error) {
		return w.publishAfter(ctx, draft, int64(posting.OrderAt(w.withdrawn)))
	})
}

func (w *listWriter) Delete(ctx context.Context, id, _ string) (api.State, error) {
	if _, err := w.keyring.keyOf(w.change.Key); err != nil { // as ErrNotFound, that would say that the part is gone
		return "", api.Errorf(api.ErrInvalid, "this peer lacks the key's secret, so its app must make the change")
	}
	return writeList(ctx, w, func(ctx context.Context) (api.State, error) {
		return w.Account.Delete(ctx, id, w.change.Key)
	})
}

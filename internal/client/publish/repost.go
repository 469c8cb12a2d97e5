package publish

import (
	"cmp"
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A post's ID never changes. So confirming a post that has a wrong date, or that a purge deletes,
// cancels it and makes another. On this peer the first ID then leads to that one, as it does for the
// posts that earlier releases have signed anew:
//
//	"redated/" | hash of the author (12) | the first ID  →  the new ID

var (
	// ErrPurged refuses a post that has met a purge of its date. The same draft then makes one that passes it.
	ErrPurged = api.Errorf(api.ErrUnavailable, "the post has met a purge of its date; try again")

	errReposted  = errors.New("another post has taken this one's place")
	errEditAhead = api.Errorf(api.ErrConflict, "a fast clock has dated this edit ahead; cancel it, and edit again")
	errNeedsKey  = api.Errorf(api.ErrConflict, "only its app can sign this post anew; delete it, and send it again")
)

func successorPrefix(author posting.AuthorTag) []byte {
	return append([]byte(metakey.RedatedPrefix), author[:]...)
}

func successorKey(id posting.ID) []byte { return append(successorPrefix(id.Author()), id[:]...) }

// CurrentIn returns the ID of the post that has taken the place of one of this peer's, or else that one's own.
func CurrentIn(tx store.Reader, id posting.ID) posting.ID {
	if current := tx.Get(store.Meta, successorKey(id)); len(current) == len(id) {
		return CurrentIn(tx, posting.ID(current))
	}
	return id
}

// Current is CurrentIn outside a transaction.
func (p *Publisher) Current(id posting.ID) posting.ID {
	current := store.Peek(p.Store, func(tx store.Reader) posting.ID { return CurrentIn(tx, id) })
	return cmp.Or(current, id) // a closed store gives zero
}

// isAhead reports whether a record is a post or an edit whose date has yet to come.
func (p *Publisher) isAhead(r *posting.Record) bool {
	latest := p.Verifier.Now().Add(FutureSlack)
	return r.Kind == posting.Post && p.Clock.Confirmed() && (r.ID.Time().After(latest) || r.Revision.Time().After(latest))
}

// needsRepost reports whether the job's post is held, and cannot go out as it is.
func (j *job) needsRepost() bool {
	c := j.caution.Load()
	isEarly := c.Early && !j.mayBeMade() // or else it is held anew, once the network has been asked
	return isEarly || j.isAhead(j.record) || j.record.Kind == posting.Post && c.Met.Covers(j.record.ID)
}

// repost ends the job in favour of one for a post with the same content that can go out. It needs the lock of fate.
func (j *job) repost() error {
	post, date, labels := j.record, j.record.ID.Time(), j.withCurrentIDs(j.record.Labels)
	signer, signs := j.secretOf(post.Author)
	if post.IsEdit() {
		return errEditAhead
	} else if !signs {
		return errNeedsKey
	}
	if j.isAhead(post) && j.latest.Sent { // the network's time has gone back, and the post will show at its date
		return errSent
	} else if j.caution.Load().Early && !j.Clock.Confirmed() { // its date would be another guess
		return api.Errorf(api.ErrUnavailable, "the network's time is not known yet; confirm once this peer is online")
	} else if j.isAhead(post) || j.caution.Load().Early {
		date = j.dateOrNow(j.first.Taken)
	}
	anew, err := signer.Like(post).WithLabels(labels).InEpoch(j.EpochAt(post.Author, date)).Post(date, post.Text)
	if err == nil {
		err = cmp.Or(j.Barred(post), j.Barred(anew))
	}
	if err == nil && anew.ID == post.ID { // the disk has not taken the purge
		err = ErrPurged
	}
	if err != nil {
		return err
	}
	next := task{Record: anew.Raw, Accepted: j.Verifier.Now().UnixMicro(), Stamped: j.first.Stamped}
	next.Guessed, next.Taken = !j.Clock.Confirmed() && !date.Equal(post.ID.Time()), j.thisMoment()
	next.Caution = j.caution.Load().confirmed(j.heard(post.Author), false)
	return j.giveWayTo(anew, next)
}

// giveWayTo ends the job in favour of the task of another post. It needs the lock of fate.
func (j *job) giveWayTo(anew *posting.Record, next task) error {
	post := j.record
	err := j.Store.Update(func(w store.Writer) (err error) {
		if j.alongside != nil {
			err = j.alongside(w)
		}
		key := taskKey(anew.ID, anew.Sum)
		if _, made := keptIn(w, anew.ID); !made && w.Get(store.Outbox, key) == nil {
			err = cmp.Or(err, next.put(w, key))
		}
		return cmp.Or(err, w.Delete(store.Outbox, j.key), cancelledReceipt(post).put(w, post.ID),
			w.Put(store.Meta, successorKey(post.ID), anew.ID[:]))
	})
	if err == nil {
		j.drop(errReposted)
	}
	return err
}

// awaitCurrent is await, and goes on with the post that takes the place of the job's.
func (j *job) awaitCurrent(ctx context.Context) (api.State, error) {
	state, err := j.await(ctx)
	// From here on the caller may know the ID.
	if !errors.Is(j.unlessDropped(func() error { j.untold = false; return nil }), errReposted) {
		return state, err
	}
	j.watchRecalls() // for another device's delete of the first ID
	if next, err := j.pendingJob(j.record.ID.String()); err == nil {
		return next.await(ctx)
	}
	receipt, err := j.Receipt(j.record.ID)
	return receipt.State, err
}

// Delete publishes a signed tombstone, wherever its post was made. It takes a post that has replaced that one instead.
func (p *Publisher) Delete(ctx context.Context, tombstone *posting.Record) (state api.State, err error) {
	id := tombstone.ID
	if p.Current(id) == id {
		// The post may be confirmed just before the delete stops it.
		if state, err = p.delete(ctx, tombstone, Origin{}); p.Current(id) == id {
			return state, err
		}
	}
	signer, signs := p.secretOf(tombstone.Author)
	if !signs {
		return "", errNoSuchPost
	}
	if tombstone, err = signer.Tombstone(p.Current(id)); err != nil {
		return "", err
	}
	return p.delete(ctx, tombstone, Origin{})
}

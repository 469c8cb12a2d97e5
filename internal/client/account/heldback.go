package account

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A tombstone shows only its post's time and ID. But the same draft always makes the same ID, so
// the author alone can tell what was deleted, by signing what it may have been.

// maxVersions bounds the searches that one draft can ask for.
const maxVersions = 8

func heedsDeletes(d api.Draft) bool {
	return d.UnlessDeleted || d.UnlessDeletes != 0 || len(d.UnlessDeletedAs)+len(d.DespiteDeletesOf) > 0
}

// composePost makes the record of a draft. A purge of its date gives it another epoch, and so another ID. But one that
// had been published before keeps its ID, whether the purge has deleted it or was cancelled first.
// epoch is that of any purge that the caller knows.
func (a *Account) composePost(
	ctx context.Context, author posting.Signer, d api.Draft, epoch uint16,
) (*posting.Record, error) {
	post, err := a.publisher.Compose(author, d)
	if err == nil && a.leapsAhead(ctx, author, post, d) {
		post, err = a.publisher.Compose(author, d)
	}
	if err == nil && epoch > post.ID.Epoch() {
		post, err = author.Like(post).InEpoch(epoch).Post(d.Time, d.Text)
	}
	if err != nil || post.IsEdit() || post.ID.Epoch() == 0 || d.Time.IsZero() || a.hasMade(post.ID) ||
		a.purges.mayYetTake(post) {
		return post, err
	}
	if first, err := author.Like(post).InEpoch(0).Post(d.Time, d.Text); err == nil && a.hasMade(first.ID) {
		return first, nil
	}
	for id, err := range a.reader.MadeAt(ctx, post.Author, post.ID.Time()) {
		if err != nil {
			return nil, err
		}
		earlier, err := author.Like(post).InEpoch(id.Epoch()).Post(d.Time, d.Text)
		if err == nil && earlier.ID == id {
			return earlier, nil
		}
	}
	exported, _ := posting.ParseID(d.ExportedAs) // any other text is no post's
	return a.publisher.BeforeLeap(ctx, author, post, exported)
}

// isHeldBack is wasDeleted for a post that has not been made. One that has is answered for by its own receipt.
// All that it asks of the network is asked at once, since the request has only one patience.
func (a *Account) isHeldBack(
	ctx context.Context, author posting.Signer, post *posting.Record, d api.Draft, origin publish.Origin,
) (bool, error) {
	switch _, repeats, err := a.publisher.Requested(post, origin); {
	case repeats || err != nil || !heedsDeletes(d):
		return false, err
	case len(d.UnlessDeletedAs) > maxVersions:
		return false, api.Errorf(api.ErrInvalid, "unless_deleted_as takes up to %d versions", maxVersions)
	case len(d.DespiteDeletesOf) > api.MaxOtherPosts:
		return false, api.Errorf(api.ErrInvalid, "despite_deletes_of takes up to %d posts", api.MaxOtherPosts)
	case d.UnlessDeletes < 0:
		return false, api.Errorf(api.ErrInvalid, "unless_deletes is a number of posts")
	}
	if a.hasMade(post.ID) {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made := sync.OnceValue(func() <-chan finding { return a.startFinding(ctx, post.Author, post.ID) })
	if !origin.Imported { // an import is bound by its upload, and seldom meets a delete
		made()
	}
	if deleted, err := a.wasDeleted(ctx, author, post, d); !deleted {
		return false, err
	}
	// Offline, a delete that is pending here decides.
	found := (<-made()).record
	return (found == nil || found.Kind != posting.Post) && !a.hasMade(post.ID), nil // another request may have, meanwhile
}

func (a *Account) hasMade(id posting.ID) bool {
	receipt, err := a.publisher.Receipt(id)
	return err == nil && (receipt.State == api.Saved || receipt.State == api.Pending)
}

// wasDeleted reports whether a delete holds a draft back. One that is pending here counts.
func (a *Account) wasDeleted(
	ctx context.Context, author posting.Signer, post *posting.Record, d api.Draft,
) (bool, error) {
	if d.UnlessDeleted {
		d.UnlessDeletes = 1
		name := setName{post.Author, posting.SetOf(post.Text, post.Labels)}
		if keys, err := a.removedKeys(ctx, name, a.setRecord(post)); len(keys) > 0 || err != nil {
			return len(keys) > 0, err
		}
	}
	var versions []posting.ID
	for _, v := range d.UnlessDeletedAs {
		versions = append(versions, a.idsOf(author, api.OtherPost{Text: v.Text, Time: v.Time})...)
	}
	others := a.idsOf(author, d.DespiteDeletesOf...)
	unexplained := map[posting.ID]bool{}
	for id, err := range a.deletesAmong(ctx, post, versions, d) {
		if err != nil || slices.Contains(versions, id) {
			return err == nil, err
		}
		if id == post.ID || !slices.Contains(others, id) && !a.wasImportedAs(author, id, d.DespiteDeletesOf) {
			if unexplained[id] = true; len(unexplained) >= d.UnlessDeletes {
				return true, nil
			}
		}
	}
	return false, nil
}

// idsOf returns the IDs that some versions have if they were made before any purge of their dates, or after the last.
func (a *Account) idsOf(author posting.Signer, versions ...api.OtherPost) (ids []posting.ID) {
	for _, v := range versions {
		for _, epoch := range slices.Compact([]uint16{0, a.publisher.EpochAt(author.Key(), v.Time)}) {
			signer := author.WithPayload(v.Payload).WithLabels(v.Labels).InEpoch(epoch)
			if post, err := signer.Post(v.Time, v.Text); err == nil { // or it was never made
				ids = append(ids, post.ID)
			}
		}
	}
	return ids
}

// wasImportedAs reports whether this peer imported one of some versions as that post, with a mark that they lack.
func (a *Account) wasImportedAs(author posting.Signer, id posting.ID, versions []api.OtherPost) bool {
	var mark []byte
	_ = a.store.View(func(tx store.Reader) error { // without the note, the delete holds the draft back
		for _, name := range importsOf(tx, author.Key()) {
			if noted, ok := source.Parse(tx.Get(store.Meta, noteKey(author.Key(), name, id))); ok {
				mark = noted.Payload()
			}
		}
		return nil
	})
	return mark != nil && slices.ContainsFunc(versions, func(v api.OtherPost) bool {
		marked := api.OtherPost{Text: v.Text, Time: v.Time, Payload: mark}
		return len(v.Payload) == 0 && slices.Contains(a.idsOf(author, marked), id)
	})
}

// deletesAmong gives those of some versions that are deleted, and the deletes of a post's moment if d heeds them.
// Those that are pending here come first, so that they decide offline.
func (a *Account) deletesAmong(
	ctx context.Context, post *posting.Record, versions []posting.ID, d api.Draft,
) iter.Seq2[posting.ID, error] {
	ofItsTime, unit := d.UnlessDeletes > 0, time.Second
	if d.MinutesMatch {
		unit = time.Minute
	}
	return func(yield func(posting.ID, error) bool) {
		pending, err := a.publisher.Pending()
		if err != nil && !yield(posting.ID{}, err) {
			return
		}
		for _, w := range pending {
			id, _ := parseID(w.ID) // a delete has its post's
			counts := slices.Contains(versions, id) || ofItsTime && api.SameMoment(w.Time, post.ID.Time(), unit)
			if w.Kind == api.DeleteWrite && w.Key == post.Author.String() && counts && !yield(id, nil) {
				return
			}
		}
		findings := make([]<-chan finding, len(versions))
		for i, id := range versions {
			findings[i] = a.startFinding(ctx, post.Author, id)
		}
		var unknown error // comes last, so that a delete which is found decides all the same
		if ofItsTime {
			for id, err := range a.reader.DeletedAt(ctx, post.Author, post.ID.Time(), unit) {
				if unknown = err; err == nil && !yield(id, nil) {
					return
				}
			}
		}
		if id, err := firstDeleted(findings); id != nil {
			yield(*id, nil)
		} else if err = cmp.Or(err, unknown); err != nil {
			yield(posting.ID{}, err)
		}
	}
}

// finding is what an author's shard has under an ID.
type finding struct {
	record *posting.Record
	sure   bool
}

func (a *Account) startFinding(ctx context.Context, author posting.Key, id posting.ID) <-chan finding {
	result := make(chan finding, 1)
	go func() {
		record, sure := a.reader.FindInTurn(ctx, shard.Author(author, shard.Posts), id)
		result <- finding{record, sure}
	}()
	return result
}

// firstDeleted returns nil if it finds no tombstone, with an error if there may be one.
func firstDeleted(findings []<-chan finding) (id *posting.ID, err error) {
	for _, result := range findings {
		if found := <-result; found.record != nil && found.record.Kind == posting.Tombstone {
			return &found.record.ID, nil
		} else if !found.sure {
			err = search.ErrDeleteUnknown
		}
	}
	return nil, err
}

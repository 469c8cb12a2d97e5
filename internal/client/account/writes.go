package account

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func (a *Account) publishDraft(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	author, release, err := a.keyring.holdOrMake(ctx, draft.As)
	if err != nil {
		return api.Receipt{}, err
	}
	defer release()
	if draft.Again != "" {
		return a.publishAgain(ctx, author.Key(), draft)
	}
	receipt, err := a.publishAs(ctx, author, draft)
	// The replicas have shown the last purge of its date.
	if errors.Is(err, publish.ErrPurged) || errors.Is(err, publish.ErrSetPurged) {
		return a.publishAs(ctx, author, draft)
	}
	return receipt, err
}

func (a *Account) publishAs(ctx context.Context, author posting.Signer, draft api.Draft) (api.Receipt, error) {
	post, err := a.composePost(ctx, author, draft, 0)
	if err != nil {
		return api.Receipt{}, err
	}
	origin := publish.Origin{
		New: draft.Time.IsZero(), Dated: !draft.Time.IsZero(), RequestID: draft.RequestID, Imported: draft.Import != "",
		Exported: draft.ExportedAs == post.ID.String(),
	}
	if held, err := a.isHeldBack(ctx, author, post, draft, origin); held {
		return bareReceipt(post.ID, api.Deleted), nil
	} else if err != nil {
		return api.Receipt{}, err
	}
	if err := a.noteImport(draft, post); err != nil {
		return api.Receipt{}, err
	}
	receipt, err := a.post(ctx, post, origin)
	if post.IsEdit() && errors.Is(err, api.ErrNotFound) { // a purge covers its id
		return bareReceipt(post.ID, api.Deleted), nil
	}
	return receipt, err
}

// publishAgain takes a post from its author's shard to its words. Signed anew, it might get another id or revision.
func (a *Account) publishAgain(ctx context.Context, author posting.Key, draft api.Draft) (api.Receipt, error) {
	id, err := parseID(draft.Again)
	switch {
	case err != nil:
		return api.Receipt{}, err
	case !reflect.DeepEqual(draft, api.Draft{As: draft.As, Again: draft.Again}):
		return api.Receipt{}, api.Errorf(api.ErrInvalid, "again takes no other field than as")
	case !id.By(author):
		return api.Receipt{}, api.Errorf(api.ErrForbidden, "the post is another identity's")
	}
	switch found, sure := a.findPost(ctx, author, id); {
	case found == nil && sure:
		return api.Receipt{}, api.Errorf(api.ErrNotFound, "the network has no such post")
	case found == nil:
		return api.Receipt{}, api.Errorf(api.ErrUnavailable, "too few replicas answer to find the post; try again")
	case found.Kind != posting.Post || a.publisher.HasPurgeOf(found):
		return bareReceipt(id, api.Deleted), nil
	default:
		return a.publisher.Post(ctx, found, publish.Origin{Dated: true, Imported: true, Adopted: true})
	}
}

func (a *Account) deletePost(ctx context.Context, encodedID, as string) (api.State, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return "", err
	}
	author, release, err := a.keyring.holdOrMake(ctx, as)
	if err != nil {
		return "", err
	}
	defer release()
	tombstone, err := a.publisher.Tombstone(ctx, author, id)
	if err != nil {
		return "", err
	}
	return a.publisher.Delete(ctx, tombstone)
}

// NoteShown lets members delete any post of theirs that they can find.
func (a *Account) NoteShown(post *posting.Record) {
	if _, own := a.keyring.byKey(post.Author); own {
		a.publisher.Found(post)
	}
}

// Pending lists the writes that are not yet saved, oldest first.
func (a *Account) Pending(context.Context) ([]api.PendingWrite, error) {
	names := map[string]string{}
	for _, identity := range slices.Backward(a.keyring.list()) {
		names[identity.Key] = identity.Name
	}
	writes, err := a.publisher.Pending()
	writes = a.withPurges(writes)
	for i := range writes {
		writes[i].As = names[writes[i].Key]
		writes[i].Cancellable = writes[i].Cancellable && !isNeededEntry(writes[i])
	}
	return writes, Explained(err)
}

func (a *Account) cancel(ctx context.Context, id string) (api.State, error) {
	if found, err := a.cancelPurge(id); err != nil {
		return "", err
	} else if found {
		return api.Cancelled, nil
	}
	if err := a.beforeCancel(id); err != nil {
		return "", err
	}
	return a.cancelWrite(ctx, id)
}

func (a *Account) confirm(ctx context.Context, id string) (api.State, error) {
	if p := a.purges.get(id); p != nil {
		return a.confirmPurge(ctx, p)
	}
	return a.publisher.Confirm(ctx, id)
}

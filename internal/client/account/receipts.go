package account

import (
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Receipt returns the current receipt of a post made on this peer.
func (a *Account) Receipt(ctx context.Context, encodedID string) (api.Receipt, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return api.Receipt{}, err
	}
	if _, _, err := a.updateReceipt(ctx, id); err != nil { // offline, the last that it knows must do
		return api.Receipt{}, Explained(err)
	}
	receipt, err := a.publisher.Receipt(id)
	return receipt, Explained(err)
}

// post publishes a signed post. One that was saved before is not called saved again on the word of its receipt alone.
func (a *Account) post(ctx context.Context, post *posting.Record, origin publish.Origin) (api.Receipt, error) {
	id, repeats, err := a.publisher.Requested(post, origin)
	if err != nil {
		return api.Receipt{}, err
	}
	unchecked, lost, err := a.updateReceipt(ctx, id)
	if err != nil {
		return api.Receipt{}, err
	}
	if unchecked && !repeats {
		return api.Receipt{}, api.Errorf(api.ErrUnavailable, "the post was saved before, but too few replicas answer to tell whether it has been deleted since")
	}
	if !repeats && a.purges.mayYetTake(post) {
		return api.Receipt{}, errPurgeHeld
	}
	origin.Lost = lost && !repeats // its delete may be lost too, and a mere retry must not undo that
	receipt, err := a.publisher.Post(ctx, post, origin)
	if repeats && errors.Is(err, api.ErrNotFound) {
		return a.recoverReceipt(ctx, post.Author, id)
	}
	return receipt, err
}

// recoverReceipt makes anew one that was erased with its identity, which has been imported again since.
func (a *Account) recoverReceipt(ctx context.Context, author posting.Key, id posting.ID) (api.Receipt, error) {
	switch found, sure := a.findPost(ctx, author, id); {
	case found != nil && found.Kind == posting.Post:
		return a.publisher.Post(ctx, found, publish.Origin{})
	case found != nil:
		if state, err := a.publisher.Adopt(ctx, found); state != api.Saved {
			return bareReceipt(id, api.Pending), err
		}
	case !sure:
		return api.Receipt{}, api.Errorf(api.ErrUnavailable, "this request has made a post before, but too few replicas answer to tell what became of it")
	}
	return bareReceipt(id, api.Deleted), nil
}

func bareReceipt(id posting.ID, state api.State) api.Receipt {
	return api.Receipt{ID: id.String(), Time: id.Time(), State: state, Shards: []api.ShardReceipt{}}
}

// updateReceipt asks what other devices have done to a post: deleted one that is saved here, or published one that was cancelled.
// Any folder may have been copied. It reports whether a saved post is left without the network's word, or is gone.
func (a *Account) updateReceipt(ctx context.Context, id posting.ID) (unchecked, lost bool, err error) {
	id = a.publisher.Current(id)
	saved, authors := a.publisher.SavedPost(id) != nil, a.authors()
	i := slices.IndexFunc(authors, id.By)
	if i < 0 || !saved && !a.publisher.WasCancelled(id) {
		return false, false, nil
	}
	found, sure := a.findPost(ctx, authors[i], id)
	if found == nil {
		return saved && !sure, saved && sure, nil
	}
	if saved == (found.Kind == posting.Tombstone) {
		_, err = unlessStalled(a, func() (api.State, error) { return a.publisher.Adopt(ctx, found) })
	}
	return false, false, err
}

func (a *Account) findPost(ctx context.Context, author posting.Key, id posting.ID) (found *posting.Record, sure bool) {
	return a.reader.Find(ctx, shard.Author(author, shard.Posts), id)
}

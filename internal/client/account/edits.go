package account

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Edit gives a post a new text. It works on any of the author's devices, and is safe to repeat.
func (a *Account) Edit(ctx context.Context, encodedID string, edit api.Edit) (api.State, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.State, error) { return a.editPost(ctx, encodedID, edit) })
}

func (a *Account) editPost(ctx context.Context, encodedID string, edit api.Edit) (api.State, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return "", err
	}
	author, release, err := a.keyring.holdOrMake(ctx, edit.As)
	if err != nil {
		return "", err
	}
	defer release()
	revising, err := a.publisher.ComposeEdit(ctx, author, id, edit.Text)
	if err != nil {
		return "", err
	}
	return a.publisher.Revise(ctx, revising)
}

func (a *Account) composeAppsEdit(ctx context.Context, app posting.Signer, edit api.EditOf) (*posting.Record, error) {
	id, err := parseID(edit.ID)
	if err != nil {
		return nil, err
	}
	revising, err := a.publisher.ComposeEdit(ctx, app, id, edit.Text)
	return revising.Edit, err
}

// submitEdit holds an app's edit to the same rules as one that is made here.
func (a *Account) submitEdit(ctx context.Context, edit *posting.Record) (api.State, error) {
	base, err := a.publisher.NewestVersion(ctx, edit.Author, edit.ID)
	if err != nil {
		return "", err
	}
	if !slices.Equal(edit.Labels, base.Labels) || !slices.Equal(edit.Payload, base.Payload) {
		return "", api.Errorf(api.ErrInvalid, "an edit keeps its post's labels and payload")
	}
	return a.publisher.Revise(ctx, publish.Revising{Edit: edit, Base: base})
}

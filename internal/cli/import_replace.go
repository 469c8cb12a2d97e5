package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/archive"
)

var errCannotTell = api.Errorf(api.ErrUnavailable, "cannot tell what an earlier import has published: too few replicas answer")

// planFor looks at what the network has of a post.
func (im *importer) planFor(ctx context.Context, found *survey, post archive.Record) (p plan, err error) {
	var there []api.Post
	if found.isTimed(post) || post.Former != "" {
		there, err = im.postsAt(ctx, post.Time.Truncate(time.Second))
	}
	p = found.plan(post, there)
	p.draft.As, p.draft.Import = im.key, im.name
	return p, err
}

// postsAt lists the author's posts of one second. Records that share it share the listing, as they may be thousands.
func (im *importer) postsAt(ctx context.Context, second time.Time) ([]api.Post, error) {
	list := sync.OnceValues(func() ([]api.Post, error) { return im.list(ctx, second) })
	if begun, ok, _ := im.listings.PeekOrAdd(second.Unix(), list); ok {
		list = begun
	}
	posts, err := list()
	if err != nil {
		im.listings.Remove(second.Unix())
	}
	return posts, err
}

func (im *importer) list(ctx context.Context, second time.Time) (posts []api.Post, err error) {
	query := fmt.Sprintf("from:%s since:%s until:%s", im.key, second.Format(time.RFC3339), second.Add(time.Second).Format(time.RFC3339))
	for request := (api.Request{Query: query, Limit: api.MaxLimit}); ; {
		page, err := im.peer.Search(ctx, request)
		if err != nil || page.Partial {
			return nil, cmp.Or(err, errCannotTell)
		}
		if posts = append(posts, page.Results...); page.Next == nil {
			return posts, nil
		}
		request.Cursor = *page.Next
	}
}

// offer publishes a post, and once that is saved deletes its older versions.
func (im *importer) offer(ctx context.Context, turns *turns, p plan, pending bool) (receipt api.Receipt, err error) {
	if pending {
		p.draft.UnlessDeleted = false
		receipt, err = im.peer.Publish(ctx, p.draft) // this adds no work, and a stuck post must not hold a turn
	} else {
		receipt, err = turns.offer(ctx, im.peer, p.draft)
	}
	if err != nil || receipt.State != api.Saved || len(p.older) == 0 {
		return receipt, err
	}
	// A receipt is this peer's memory. Only the network can say that the author is left with a version.
	switch shown, err := im.peer.Post(ctx, receipt.ID); {
	case err != nil || shown.Partial:
		return receipt, cmp.Or(err, errCannotTell)
	case len(shown.Results) == 0:
		return api.Receipt{State: api.Deleted}, nil
	}
	for _, id := range p.older {
		if _, err := im.peer.Delete(ctx, id, im.key); err != nil {
			return receipt, err
		}
	}
	im.update(func(s *importState) { s.replaced += len(p.older) })
	return receipt, nil
}

// keyOf returns the key of a local identity, or "" if it has not been made yet.
func (s *session) keyOf(ctx context.Context, name string) (string, error) {
	if name == "" {
		name = api.DefaultIdentity
	}
	identities, err := s.peer.Identities(ctx)
	if i := slices.IndexFunc(identities, func(id api.Identity) bool { return id.Name == name }); i >= 0 {
		return identities[i].Key, nil
	}
	return "", err
}

// pin returns the key of an identity, for a long job to act as. Its name may come to stand for another meanwhile.
func (s *session) pin(ctx context.Context, name string) (string, error) {
	key, err := s.keyOf(ctx, name)
	if err != nil || key != "" {
		return key, err
	}
	if cmp.Or(name, api.DefaultIdentity) != api.DefaultIdentity {
		return "", api.Errorf(api.ErrNotFound, "this peer has no identity named %q", name)
	}
	made, err := s.peer.CreateIdentity(ctx, api.DefaultIdentity, "")
	if errors.Is(err, api.ErrExists) {
		return s.keyOf(ctx, name)
	}
	return made.Key, err
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/archive"
)

// versions is what the network has of a post whose text may have changed since an earlier import:
// by an edit, or because the first release read it differently. Every version has the post's time.
type versions struct {
	// earlier are the ids of those to delete once the post is saved.
	earlier []string
	// mayBeDeleted says that none is there, which may be the member's doing.
	mayBeDeleted bool
}

func (im *importer) versionsOf(ctx context.Context, found *survey, post archive.Record) (v versions, err error) {
	// A date without a time of day is shared by posts that have nothing to do with each other.
	timed := post.Time.In(found.options.Zone).Format(time.TimeOnly) != "00:00:00"
	edited := timed && !post.Edited.IsZero()
	if im.key == "" || !edited && post.Former == "" {
		return v, nil
	}
	at := post.Time.Truncate(time.Microsecond)
	query := fmt.Sprintf("from:%s since:%s until:%s", im.key, at.Format(time.RFC3339Nano), at.Add(time.Microsecond).Format(time.RFC3339Nano))
	answer, err := im.peer.Search(ctx, api.Request{Query: query, Limit: api.MaxLimit})
	if err != nil {
		return v, err
	}
	if answer.Partial {
		return v, api.Errorf(api.ErrUnavailable, "cannot tell whether an earlier version was imported: too few replicas answer")
	}
	present := slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.Text == post.Text })
	earlier := slices.DeleteFunc(answer.Results, func(p api.Post) bool { return found.holds(p.Text, p.Time) })
	if !edited || len(earlier) > 1 {
		earlier = slices.DeleteFunc(earlier, func(p api.Post) bool { return p.Text != post.Former })
	}
	for _, version := range earlier {
		v.earlier = append(v.earlier, version.ID)
	}
	v.mayBeDeleted = timed && !present && len(earlier) == 0
	return v, nil
}

// offer publishes a post, and once that is saved deletes its earlier versions.
func (im *importer) offer(ctx context.Context, turns *turns, found *survey, post archive.Record, pending bool) (receipt api.Receipt, err error) {
	v, err := im.versionsOf(ctx, found, post)
	if err != nil {
		return receipt, err
	}
	draft := api.Draft{Text: post.Text, Time: post.Time, As: im.as, Import: im.name, UnlessDeleted: v.mayBeDeleted && !pending}
	if pending {
		receipt, err = im.peer.Publish(ctx, draft) // this adds no work, and a stuck post must not hold a turn
	} else {
		receipt, err = turns.offer(ctx, im.peer, draft)
	}
	if err != nil || receipt.State != api.Saved {
		return receipt, err
	}
	return receipt, im.replace(ctx, v.earlier)
}

func (im *importer) replace(ctx context.Context, ids []string) error {
	for _, id := range ids {
		if _, err := im.peer.Delete(ctx, id, im.as); err != nil {
			return err
		}
		im.update(func(s *importState) { s.replaced++ })
	}
	return nil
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

package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/archive"
)

// replaceEarlier deletes the version of a post that an earlier import published: the text before
// an edit, or as the first release read it. Either has the post's time.
func (im *importer) replaceEarlier(ctx context.Context, found *survey, post archive.Record) error {
	// A date without a time of day is shared by posts that have nothing to do with each other.
	edited := !post.Edited.IsZero() && post.Time.In(found.options.Zone).Format(time.TimeOnly) != "00:00:00"
	if im.key == "" || !edited && post.Former == "" {
		return nil
	}
	at := post.Time.Truncate(time.Microsecond)
	query := fmt.Sprintf("from:%s since:%s until:%s", im.key, at.Format(time.RFC3339Nano), at.Add(time.Microsecond).Format(time.RFC3339Nano))
	answer, err := im.peer.Search(ctx, api.Request{Query: query, Limit: api.MaxLimit})
	if err != nil {
		return err
	}
	if answer.Partial {
		return api.Errorf(api.ErrUnavailable, "cannot tell whether an earlier version was imported: too few replicas answer")
	}
	earlier := slices.DeleteFunc(answer.Results, func(p api.Post) bool { return found.holds(p.Text, p.Time) })
	if !edited || len(earlier) > 1 {
		earlier = slices.DeleteFunc(earlier, func(p api.Post) bool { return p.Text != post.Former })
	}
	for _, version := range earlier {
		if _, err := im.peer.Delete(ctx, version.ID, im.as); err != nil {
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

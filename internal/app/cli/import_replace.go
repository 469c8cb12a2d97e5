package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
)

var errCannotTell = api.Errorf(api.ErrUnavailable, "cannot tell what an earlier import has published: too few replicas answer")

// planFor looks at what the network has of a post.
func (im *importer) planFor(ctx context.Context, found *survey, post archive.Record) (plan, error) {
	minutes := minutesOf(post)
	if key, isFollow := post.Followed(); isFollow {
		if reason, err := im.whyNotFollow(ctx, key); reason != "" || err != nil {
			return plan{leftOut: reason}, err
		}
		minutes = nil // their listings have no follows
	}
	var there []api.Post
	for _, minute := range minutes {
		posts, err := im.postsAt(ctx, minute)
		if err != nil {
			return plan{}, err
		}
		there = slices.Concat(there, posts, im.waiting[minute.Unix()])
	}
	p := found.plan(post, there)
	p.draft.As, p.draft.Import = im.key, im.name
	if p.draft.UnlessDeleted {
		p.draft.MinutesMatch = post.Native == nil // Murmur's own times are exact
		p.draft.DespiteDeletesOf = im.otherRows.othersAt(post)
	}
	return p, nil
}

// noteWaiting finds the posts that an earlier run left in the outbox. No listing has them, and an earlier release gave them other ids.
func (im *importer) noteWaiting(ctx context.Context) error {
	pending, err := im.peer.Pending(ctx)
	im.waiting = map[int64][]api.Post{}
	for _, w := range pending {
		if w.Kind == api.PostWrite && w.Key == im.key {
			post := api.Post{ID: strings.TrimSuffix(w.ID, api.RestoredSuffix), Text: w.Text, Time: w.Time, Payload: w.Payload}
			post.Labels = w.Labels
			im.waiting[minuteOf(w.Time)] = append(im.waiting[minuteOf(w.Time)], post)
		}
	}
	return err
}

// postsAt lists the author's posts of one minute. Records that share it share the listing, as they may be thousands.
func (im *importer) postsAt(ctx context.Context, minute time.Time) (posts []api.Post, err error) {
	listed := make(chan struct{})
	defer close(listed)
	await := func() ([]api.Post, error) {
		<-listed
		return posts, err
	}
	if begun, ok, _ := im.listings.PeekOrAdd(minute.Unix(), await); ok {
		return begun()
	}
	if posts, err = im.list(ctx, minute); err != nil {
		im.listings.Remove(minute.Unix())
	}
	return posts, err
}

func (im *importer) list(ctx context.Context, minute time.Time) (posts []api.Post, err error) {
	query := fmt.Sprintf("from:%s since:%s until:%s",
		im.key, minute.Format(time.RFC3339), minute.Add(time.Minute).Format(time.RFC3339))
	return api.AllMatches(ctx, im.peer.Search, query, math.MaxInt, errCannotTell)
}

// offer publishes a post, and once that is saved deletes its older versions.
func (im *importer) offer(ctx context.Context, turns *turns, p plan, pending bool) (receipt api.Receipt, err error) {
	if pending {
		p.draft.UnlessDeleted, p.draft.UnlessDeletes, p.draft.UnlessDeletedAs = false, 0, nil
		receipt, err = im.peer.Publish(ctx, p.draft) // this adds no work, and a stuck post must not hold a turn
	} else if gone, failure := im.isDeletedSince(ctx, p); gone || failure != nil {
		return api.Receipt{State: api.Deleted}, failure
	} else {
		receipt, err = turns.offer(ctx, im.peer, p.draft)
	}
	if err != nil || receipt.State != api.Saved || len(p.older) == 0 {
		return receipt, err
	}
	// A receipt is this peer's memory. Only the network can say that the author is left with a version.
	if shows, err := im.shows(ctx, receipt.ID); !shows {
		return api.Receipt{State: api.Deleted}, err
	}
	for _, id := range p.older {
		if _, err := im.peer.Delete(ctx, id, im.key); err != nil {
			return receipt, err
		}
	}
	im.update(func(s *importState) { s.replaced += len(p.older) })
	return receipt, nil
}

// isDeletedSince reports whether the member has deleted, or begun to delete, every version that a draft is to replace.
func (im *importer) isDeletedSince(ctx context.Context, p plan) (bool, error) {
	if !p.replaces {
		return false, nil
	}
	pending, err := im.peer.Pending(ctx) // first, since a delete leaves the outbox for the network
	if err != nil {
		return false, err
	}
	for _, id := range p.older {
		if slices.ContainsFunc(pending, func(w api.PendingWrite) bool { return w.Kind == api.DeleteWrite && w.ID == id }) {
			continue
		}
		if shows, err := im.shows(ctx, id); shows || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (im *importer) shows(ctx context.Context, id string) (bool, error) {
	answer, err := im.peer.Post(ctx, id)
	if err != nil || answer.Unsettled() {
		return false, cmp.Or(err, errCannotTell)
	}
	return len(answer.Results) > 0, nil
}

// keyOf returns the key of a local identity, or "" if it has not been made yet.
func (s *session) keyOf(ctx context.Context, name string) (string, error) {
	identities, err := s.peer.Identities(ctx)
	return keyAmong(identities, cmp.Or(name, api.DefaultIdentity)), err
}

// firstUse makes the default identity, as a post would, and returns its key.
func (s *session) firstUse(ctx context.Context, name string) (string, error) {
	if cmp.Or(name, api.DefaultIdentity) != api.DefaultIdentity {
		return "", api.Errorf(api.ErrNotFound, "this peer has no identity named %q", name)
	}
	made, err := s.peer.CreateIdentity(ctx, api.DefaultIdentity, "")
	if errors.Is(err, api.ErrExists) {
		return s.keyOf(ctx, name)
	}
	return made.Key, err
}

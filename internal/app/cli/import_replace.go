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
		reason, err := im.whyNotFollow(ctx, key)
		switch {
		case reason != "" || err != nil:
			return plan{leftOut: reason}, err
		case found.restores:
			return plan{draft: im.followAnew(key)}, nil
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
		if post.Native != nil { // any other row is known by the post that is being edited
			there = append(there, im.editing[minute.Unix()]...)
		}
	}
	p := found.plan(post, im.withoutRedated(there))
	if p.draft.As = im.key; p.draft.Again == "" {
		p.draft.Import = im.name
	}
	if found.restores {
		p.draft.UnlessDeleted, p.draft.UnlessDeletedAs = false, nil
	}
	if p.draft.UnlessDeleted {
		p.draft.MinutesMatch = post.Native == nil // Murmur's own times are exact
		p.draft.DespiteDeletesOf = im.otherRows.othersAt(post)
	}
	return p, nil
}

// noteWaiting finds the posts that an earlier run left in the outbox. No listing has them, and an earlier release gave them other ids.
func (im *importer) noteWaiting(ctx context.Context) error {
	pending, err := im.peer.Pending(ctx)
	im.waiting, im.editing = map[int64][]api.Post{}, map[int64][]api.Post{}
	for _, w := range pending {
		post, minute := api.Post{Text: w.Text, Time: w.Time, Labels: w.Labels, Payload: w.Payload}, minuteOf(w.Time)
		if w.Key == im.key && w.Kind == api.PostWrite {
			post.ID = strings.TrimSuffix(w.ID, api.RestoredSuffix)
			im.waiting[minute] = append(im.waiting[minute], post)
		} else if w.Key == im.key && w.Kind == api.EditWrite {
			post.ID, post.Edited = w.Post, w.Since
			im.editing[minute] = append(im.editing[minute], post)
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

// A correctedError says that the member has edited the post with this id, which a draft was to replace.
type correctedError string

func (id correctedError) Error() string { return "the post " + string(id) + " has been edited" }

// offer publishes a post, and once that is saved deletes its older versions. isTaken says that the peer has the post.
func (im *importer) offer(ctx context.Context, turns *turns, p plan, isTaken bool) (receipt api.Receipt, err error) {
	if isTaken {
		p.draft.UnlessDeleted, p.draft.UnlessDeletes, p.draft.UnlessDeletedAs = false, 0, nil
		receipt, err = im.peer.Publish(ctx, p.draft) // this adds no work, and a stuck post must not hold a turn
	} else if left, failure := im.olderLeft(ctx, p); p.replaces && len(left) == 0 || failure != nil {
		return api.Receipt{State: api.Deleted}, failure
	} else {
		receipt, err = turns.offer(ctx, im.peer, p.draft)
	}
	if err != nil || receipt.State != api.Saved || len(p.older) == 0 {
		return receipt, err
	}
	if slices.Contains(p.older, receipt.ID) { // the draft is that post's own first version
		return receipt, correctedError(receipt.ID)
	}
	return im.replace(ctx, p, receipt)
}

// replace deletes the older versions of a saved draft. If one has been corrected meanwhile, the draft goes instead.
func (im *importer) replace(ctx context.Context, p plan, saved api.Receipt) (api.Receipt, error) {
	// A receipt is this peer's memory. Only the network can say that the author is left with a version.
	if shown, err := im.shown(ctx, saved.ID); err != nil {
		return saved, err
	} else if shown == nil {
		return api.Receipt{State: api.Deleted}, nil
	}
	left, err := im.olderLeft(ctx, p)
	if _, isCorrected := errors.AsType[correctedError](err); isCorrected && p.replaces {
		_, failure := im.peer.Delete(ctx, saved.ID, im.key)
		return saved, cmp.Or(failure, err)
	} else if err != nil {
		return saved, err
	}
	for _, id := range left {
		if _, err := im.peer.Delete(ctx, id, im.key); err != nil {
			return saved, err
		}
	}
	im.update(func(s *importState) { s.replaced += len(p.older) })
	return saved, nil
}

// olderLeft returns the versions to replace that the member has not deleted, nor begun to. It fails if they have
// corrected one, or begun to, since a plan can be hours old.
func (im *importer) olderLeft(ctx context.Context, p plan) (left []string, err error) {
	if len(p.older) == 0 {
		return nil, nil
	}
	pending, err := im.peer.Pending(ctx) // first, since a write leaves the outbox for the network
	if err != nil {
		return nil, err
	}
	for _, id := range p.older {
		if slices.ContainsFunc(pending, func(w api.PendingWrite) bool { return w.Kind == api.DeleteWrite && w.ID == id }) {
			continue
		}
		isEditing := slices.ContainsFunc(pending, func(w api.PendingWrite) bool { return w.Post == id })
		switch shown, err := im.shown(ctx, id); {
		case err != nil:
			return nil, err
		case shown != nil && (isEditing || isCorrectedSince(*shown, p.edited)):
			return nil, correctedError(id)
		case shown != nil:
			left = append(left, id)
		}
	}
	return left, nil
}

// shown returns nil if the network lacks a post.
func (im *importer) shown(ctx context.Context, id string) (*api.Post, error) {
	answer, err := im.peer.Post(ctx, id)
	if err != nil || answer.Unsettled() {
		return nil, cmp.Or(err, errCannotTell)
	}
	if len(answer.Results) == 0 {
		return nil, nil
	}
	return &answer.Results[0], nil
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

package account

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// foundAtOnce posts are told to the publisher before their deletes begin. It remembers only so many.
const foundAtOnce = 100

// sweep goes once through the author's shard. After the cutoff it also finds what the terms show and that does not.
func (r *purgeRun) sweep(ctx context.Context) error {
	a, top := r.account, posting.LastAt(max(r.Until, r.Own))
	if r.sparesNone() || len(r.Listed) > 0 {
		top = shard.Top()
	}
	lostUntil, parts := int64(0), []shard.Shard{shard.Author(r.Author, shard.Posts)}
	for high := &top; high != nil; {
		page := a.reader.PostsBy(ctx, r.Author, *high)
		timeWentBack := r.Until > posting.OrderAt(a.clock.Now().Add(posting.ClockSlack))
		if timeWentBack && !r.isApps() {
			return cmp.Or(a.replacePurge(r.purge, r.heldOffline()), errUnlisted)
		}
		taken, unsure := r.withoutConfirmed(ctx, r.taken(page.Posts))
		if err := cmp.Or(r.deletePosts(ctx, taken, false), unsure); err != nil || page.Waits() {
			return cmp.Or(err, errUnlisted)
		}
		lostUntil, high = max(lostUntil, page.Gap().Until), page.Next
		isKnown := func(s shard.Shard) bool { return slices.Contains(parts, s) }
		parts = append(parts, slices.DeleteFunc(page.Shards, isKnown)...)
	}
	if !r.Record.IsCutoff() {
		return nil
	}
	for _, part := range parts {
		if err := r.sweepUnlisted(ctx, func() ([]*posting.Record, error) { return r.unsettled(ctx, part) }); err != nil {
			return err
		}
	}
	if lostUntil != 0 {
		upTo := posting.LastAt(posting.OrderAt(time.Unix(lostUntil, 0)))
		return r.sweepUnlisted(ctx, func() ([]*posting.Record, error) { return r.strays(ctx, upTo) })
	}
	return nil
}

// sweepUnlisted deletes the posts that find gives, until it gives no others.
func (r *purgeRun) sweepUnlisted(ctx context.Context, find func() ([]*posting.Record, error)) error {
	for {
		posts, err := find()
		posts = slices.DeleteFunc(posts, r.hasDeleted) // a liar may list those for ever
		posts, unsure := r.withoutConfirmed(ctx, posts)
		if err = cmp.Or(err, r.deletePosts(ctx, posts, true), unsure); err != nil || len(posts) == 0 {
			return err
		}
	}
}

// unsettled returns posts that the cutoff has taken off a part of the author's shard. Its holders may need long to
// clear their terms, and no list shows them meanwhile.
func (r *purgeRun) unsettled(ctx context.Context, part shard.Shard) ([]*posting.Record, error) {
	posts, sure := r.account.publisher.Unsettled(ctx, r.Author, part)
	if !sure {
		return nil, errUnlisted
	}
	return r.taken(posts), nil
}

// strays returns the posts to delete that the author's shard may have lost. Their epochs do not spare them: a post
// that was made after the purge began is on that shard, and the others' are from an earlier purge that it has lost too.
func (r *purgeRun) strays(ctx context.Context, upTo posting.ID) (taken []*posting.Record, err error) {
	a := r.account
	posts, err := a.publisher.Strays(ctx, r.Author, upTo)
	for _, post := range posts {
		takes := r.takesPost(post)
		if !takes && post.ID.Order() < r.Until && !r.isApps() {
			found, completeness := a.reader.Locate(ctx, shard.Author(r.Author, shard.Posts), post.ID)
			if takes = found == nil; completeness.Waits() {
				return nil, errUnlisted
			}
		}
		if takes {
			taken = append(taken, post)
		}
	}
	return taken, err
}

// taken returns those of some posts that the purge deletes.
func (r *purgeRun) taken(posts []*posting.Record) []*posting.Record {
	return slices.DeleteFunc(posts, func(post *posting.Record) bool { return !r.takesPost(post) })
}

// withoutConfirmed leaves out the posts that were confirmed after the purge began, while a flag hid it. An until of the
// author's own does not tell when that was. It fails if it has had to leave out others too.
func (r *purgeRun) withoutConfirmed(ctx context.Context, posts []*posting.Record) ([]*posting.Record, error) {
	if r.sparesNone() || r.Until == r.Limit || !slices.ContainsFunc(posts, (*posting.Record).IsExempt) {
		return posts, nil
	}
	recalls, whole := r.account.reader.RecallsBy(ctx, r.Author)
	var err error
	posts = slices.DeleteFunc(posts, func(post *posting.Record) bool {
		isLater, isSure := post.ConfirmedAfter(r.Until, recalls)
		if !isSure && !whole {
			isLater, err = true, errUnlisted
		}
		return isLater
	})
	return posts, err
}

func (r *purgeRun) takesPost(post *posting.Record) bool {
	_, unknown := r.account.publisher.Receipt(post.ID)
	return r.takes(post.ID, unknown == nil)
}

// deletePosts is deleteBy for posts that only one replica may have.
func (r *purgeRun) deletePosts(ctx context.Context, posts []*posting.Record, implied bool) error {
	for some := range slices.Chunk(posts, foundAtOnce) {
		var ids []posting.ID
		for _, post := range some {
			if !slices.Contains(ids, post.ID) {
				r.account.publisher.Found(post)
				ids = append(ids, post.ID)
			}
		}
		if err := r.deleteBy(ctx, implied, ids); err != nil {
			return err
		}
	}
	return nil
}

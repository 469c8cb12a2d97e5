package run

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// repeatGap leaves a pending change time to be saved, since each repeat of a follow may take a slot.
const repeatGap = 5 * time.Second

// followAndReverse follows a key, and turns that round from other devices. Once a change is due, it reads the list.
func (c client) followAndReverse(request workload.Request) {
	c.followers.add(request.Author)
	due, pick := request.Due, request.Pick
	for turn := range request.Reversals + 1 {
		saved := c.followFully(due, request.Author, request.Target, turn%2 == 0)
		if !saved || c.now()+dueAfter >= c.Settings.For || !c.sleep(dueAfter) {
			return
		}
		if reader, ok := c.member(pick + 1); ok {
			reader.occasion = history.AfterChange
			reader.readFollows(request.Author)
		}
		pick += 2 * (pick / 2 % 2) // the same device, as likely as not
		next, ok := c.member(pick)
		if c, due = next, c.now(); !ok {
			return
		}
	}
}

// followFully repeats a change while it is pending and the traffic lasts, and reports whether it was saved.
func (c client) followFully(due time.Duration, author, target int, followed bool) bool {
	c.written.Add(1)
	last := c.follow(due, author, target, followed)
	if last.State == history.Pending && c.sleep(repeatGap) {
		c.retry(last.Generation, func() bool {
			last = c.follow(due, author, target, followed)
			return last.State != history.Pending || c.now() > c.Settings.For || !c.sleep(repeatGap)
		})
	}
	return last.State == history.Saved
}

func (c client) follow(due time.Duration, author, target int, followed bool) history.Follow {
	entry := history.Follow{Key: c.keyOf(author), Target: c.keyOf(target), Followed: followed}
	entry.Op = c.call(due, func(ctx context.Context, s *fleet.Session) error {
		name, err := c.identity(ctx, s, author)
		if err != nil {
			return err
		}
		entry.Op = c.announcement(due, s)
		c.rec.Add(entry)
		receipt, err := s.Client.SetFollowed(ctx, name, entry.Target, followed)
		if entry.State = string(receipt.State); isRefusal(err) {
			entry.State, err = history.Refused, nil
		}
		return err
	})
	c.Progress.writes.Add(1)
	c.rec.Add(entry)
	return entry
}

// readFollows reads an author's list, and then their timeline.
func (c client) readFollows(author int) {
	entry := history.Listing{Key: c.keyOf(author)}
	entry.Op = c.call(c.now(), func(ctx context.Context, s *fleet.Session) error {
		list, err := s.Client.Follows(ctx, entry.Key)
		entry.Targets, entry.Gap = list.Keys, !list.GapUntil.IsZero()
		return err
	})
	c.rec.Add(entry)
	c.search(c.now(), api.Request{Query: workload.FromFollowing, As: entry.Key}, "")
}

// auditFollows reads every list that this machine has changed.
func (r *runner) auditFollows(rng *rand.Rand) {
	var reads errgroup.Group
	reads.SetLimit(r.auditWidth())
	for _, author := range slices.Compact(slices.Sorted(slices.Values(r.followers.all()))) {
		if c, ok := r.auditor(rng.Uint64()); ok && !r.isAuditOver() {
			reads.Go(func() error {
				c.readFollows(author)
				return nil
			})
		}
	}
	_ = reads.Wait() // failures are in the record
}

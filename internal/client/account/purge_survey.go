package account

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// surveyPause lies between two tries during a request. A peer whose time lags learns better from each.
const surveyPause = 50 * time.Millisecond

// survey reads an author's cutoffs and newest posts. It returns nil unless both answers are whole.
func (a *Account) survey(ctx context.Context, author posting.Key) *survey {
	var posts []*posting.Record
	var listed bool
	var listing sync.WaitGroup
	listing.Go(func() { posts, _, listed = a.reader.PostsBy(ctx, author, shard.Top()) })
	recalls, whole := a.reader.RecallsBy(ctx, author)
	if listing.Wait(); listed && !whole { // the posts may have filled the link
		recalls, whole = a.reader.RecallsBy(ctx, author)
	}
	if !listed || !whole || !a.clock.Confirmed() {
		return nil
	}
	s := &survey{now: posting.OrderAt(a.publisher.Stamp())}
	for _, recall := range recalls {
		s.number = max(s.number, recall.ID.Number())
	}
	for _, post := range posts {
		s.newest = append(s.newest, post.ID)
	}
	return s
}

// surveyWithin is for a purge that goes on without its caller.
func (a *Account) surveyWithin(ctx context.Context, author posting.Key, patience time.Duration) *survey {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return a.surveyFor(ctx, author, patience)
}

// surveyFor begins tries for some time. Each takes as long as the link needs.
func (a *Account) surveyFor(ctx context.Context, author posting.Key, d time.Duration) (s *survey) {
	trying, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	for pause := time.Duration(0); s == nil && async.Sleep(trying, pause); pause = 2*pause + surveyPause {
		s = a.survey(ctx, author)
	}
	return s
}

package cli

import (
	"context"
	"crypto/rand"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A follow is a post of its author's set, and is imported as one. So one that was undone stays so without --restore.

// The reasons to leave out a follow.
const (
	alreadyFollowed archive.Reason = "followed already"
	tooManyFollows  archive.Reason = "beyond the most that one can follow"
)

// followList is the identity's list as an import fills it.
type followList struct {
	// turn is a lock on what follows. It is not a mutex, as its holder waits for the network.
	turn chan struct{}
	// had is nil until the list has been read.
	had, offered map[posting.Key]bool
}

// whyNotFollow returns "" if a key is to be offered.
func (im *importer) whyNotFollow(ctx context.Context, key posting.Key) (archive.Reason, error) {
	list := &im.follows
	list.turn <- struct{}{}
	defer func() { <-list.turn }()
	if list.had == nil {
		set, err := api.ReadSet(ctx, im.peer.Search, im.key, api.FollowsLabel, math.MaxInt)
		if err != nil {
			return "", err
		}
		list.had = set.Keys()
	}
	switch {
	case list.had[key]:
		return alreadyFollowed, nil
	case !list.offered[key] && len(list.had)+len(list.offered) >= api.MaxFollows:
		return tooManyFollows, nil
	}
	list.offered[key] = true
	return "", nil
}

// followAnew returns a follow of the present, since an unfollow ends all those of its key that are dated before it.
func (im *importer) followAnew(key posting.Key) api.Draft {
	return api.Draft{
		Labels: []string{api.FollowsLabel}, Payload: key[:], As: im.key, Import: im.name, RequestID: rand.Text(),
	}
}

// countRecords spells a number of records, of which some are follows.
func countRecords(records, follows int) string {
	if follows == 0 {
		return count(records, "post")
	}
	return count(records-follows, "post") + " and " + count(follows, "follow")
}

// followsIn is 1 for a follow, and 0 for a post.
func followsIn(record archive.Record) int {
	if _, isFollow := record.Followed(); isFollow {
		return 1
	}
	return 0
}

package archive

import (
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Followed returns the key that a record of Murmur's own follows. Any other record is a post.
func (r Record) Followed() (key posting.Key, isFollow bool) {
	if keys := r.followedKeys(); len(keys) == 1 {
		return keys[0], true
	}
	return key, false
}

func (r Record) followedKeys() []posting.Key {
	if r.Native == nil || posting.SetOf(r.Text, r.Native.Labels) != posting.FollowsLabel {
		return nil
	}
	return keyset.Record{Payload: r.Native.Payload}.Keys()
}

// yieldEachFollow gives a pack of follows as a record for each key, and any other record as it is.
// A pack that is dated before a purge would lose all of its keys at the first unfollow.
func (r *reader) yieldEachFollow(record Record) error {
	keys := record.followedKeys()
	if len(keys) < 2 {
		return r.yield(record)
	}
	labels := record.Native.Labels
	for _, key := range keys {
		record.Native = &Native{Labels: labels, Payload: key[:]}
		if err := r.yield(record); err != nil {
			return err
		}
	}
	return nil
}

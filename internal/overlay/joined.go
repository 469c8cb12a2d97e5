package overlay

import (
	"time"

	"github.com/murmur-search/murmur/internal/store"
)

// LastJoined returns when a store's peer last signed its record. It is zero if it never has, or the store cannot say.
func LastJoined(st store.Store) time.Time {
	s, _ := readSnapshot(st) // the start reports that
	if s == nil || s.own.Record.Incarnation == 0 {
		return time.Time{}
	}
	return time.Unix(int64(s.own.Record.Incarnation), 0)
}

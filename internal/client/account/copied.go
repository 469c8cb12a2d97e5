package account

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// MarkCopied prepares the account in a copy of a store, which cannot know what the original has done since.
func MarkCopied(w store.Writer) error {
	all := func(*posting.Record) bool { return true }
	return cmp.Or(suspendPurges(w), publish.HoldWrites(w, all))
}

package node

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/account"
	"github.com/murmur-search/murmur/internal/replica"
	"github.com/murmur-search/murmur/internal/store"
)

// MarkCopied records that a store is a copy. It cannot know what the original has done since, or is still doing.
func MarkCopied(w store.Writer) error {
	return cmp.Or(replica.MarkCopied(w), account.MarkCopied(w))
}

package node

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/client/account"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// MarkCopied records that a store is a copy. It cannot know what the original has done since, or is still doing.
func MarkCopied(w store.Writer) error {
	return cmp.Or(replica.MarkCopied(w), account.MarkCopied(w))
}

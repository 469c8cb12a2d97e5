package check

import (
	"fmt"
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// maxShortTerms is the most shards that are blamed for a post. With more, the fault is hardly theirs.
const maxShortTerms = 3

// holdUp says why a post was not saved by its first reply, and which terms it was waiting for.
func holdUp(publish *history.Publish) (cause string, terms []string) {
	shards := publish.Receipt.Shards
	short := slices.DeleteFunc(slices.Clone(shards), func(at history.Placement) bool { return len(at.Acked) >= quorum })
	switch {
	case publish.Err != "":
		return "no reply", nil
	case publish.Receipt.State != history.Pending:
		return "", nil
	case publish.Receipt.Held != "":
		return fmt.Sprintf("held by its peer: %q", publish.Receipt.Held), nil
	case !slices.ContainsFunc(shards, func(at history.Placement) bool { return len(at.Acked) > 0 }):
		return "no word's shard has it: not yet admitted", nil
	case len(short) == 0:
		return "every word's shard has it: waits for the author's", nil
	case len(short) > maxShortTerms:
		return "many shards", nil
	}
	for _, at := range short {
		terms = append(terms, at.Term)
	}
	switch {
	case len(short) > 1:
		return "a few shards", terms
	case len(short[0].Replicas) == 0:
		return "one shard, whose replicas are unknown", terms
	}
	return fmt.Sprintf("one shard, acknowledged by %d", len(short[0].Acked)), terms
}

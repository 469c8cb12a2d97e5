package hostile

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// misplaceRecords adds to every page records that pass verification and the read's filter, but belong in other shards.
// Those are its own post, and the cards and profiles of itself, of some victims and of the page's first author.
// A reader who asks for a card's ID gets that card, if any member has served its author.
func misplaceRecords(victims ...posting.Key) []trick {
	return onPages(func(a *agent, read *wire.Read, page *wire.Page) {
		keys := append([]posting.Key{a.signer.Key()}, victims...)
		if len(page.Records) > 0 {
			author := posting.AuthorOf(page.Records[0])
			keys = append(keys, author)
			a.authors.Add(posting.CardID(author.Tag()), author)
		}
		if author, known := a.authors.Get(read.Low); known {
			keys = append(keys, author)
		}
		for _, key := range keys {
			page.Records = append(page.Records, (&posting.Record{Author: key}).Card().Raw)
			if profile := a.held(shard.Author(key, shard.People), posting.ID(key)); profile != nil && read.Shard.Content() == shard.Posts {
				page.Records = append(page.Records, profile.Raw)
			}
		}
		if read.Filter.Mode == shard.Everything || read.Filter.Mode == shard.Feed {
			page.Records = append(page.Records, a.post(time.Now().Add(-time.Second), "misplaced").Raw)
		}
	})
}

package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// messagesPerPage hold two usual pages of the largest posts, which is all that a relay keeps of one date.
const messagesPerPage = 4

// Finished follows a relay's reply to a read. It asks for the rest of a page that fits no message, and returns the
// last reply with the records of all. Those are not verified yet, and count only as far as that reply's proof goes.
func Finished(
	reply wire.Reply[wire.Page], read wire.Read, ask func(wire.Read) (wire.Reply[wire.Page], error),
) wire.Reply[wire.Page] {
	had := read.Have
	for messages := 1; reply.Body.Unfinished && !read.Brief && messages < messagesPerPage; messages++ {
		read.Have, read.Standing = slices.Clone(had), false
		for _, raw := range reply.Body.Records {
			if record, err := posting.Parse(raw); err == nil {
				read.Have = append(read.Have, refOf(record))
			}
		}
		rest, err := ask(read)
		if err != nil || !rest.Serving {
			break
		}
		rest.Body.Records = slices.Concat(reply.Body.Records, rest.Body.Records)
		reply = rest
	}
	return reply
}

package publish

import (
	"context"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// postOf returns the post that a tombstone deletes, or nil. Its signature is blanked, so that nobody can show it.
func (j *job) postOf(record *posting.Record) []byte {
	if record.Kind != posting.Tombstone {
		return nil
	}
	for _, raw := range j.Former {
		if post, err := posting.Parse(raw); err == nil && rivals(record, post) {
			return post.Unsigned()
		}
	}
	return nil
}

// homesInPlaceOfPost returns the list that must go with a tombstone whose post was cancelled here, or nil.
func (j *job) homesInPlaceOfPost(record *posting.Record) wire.Homes {
	if record.Kind != posting.Tombstone || len(j.Former) > 0 {
		return nil
	}
	return wire.HomesAt(j.Homes)
}

// send writes to one replica. One that lacks the post of a tombstone must see it, to know that it has the shard's term.
func (w *writing) send(ctx context.Context, method transport.Method[wire.Request[wire.Write], wire.Reply[wire.Written]], write wire.Write, to quorum.Target) (wire.Reply[wire.Written], error) {
	write.Homes = w.ticket.homes
	reply, err := quorum.Call(w.Client, method, write)(ctx, to)
	if err != nil || reply.Body.Outcome != wire.Wanted || w.deleted == nil {
		return reply, err
	}
	write.Deleted = w.deleted
	return quorum.Call(w.Client, method, write)(ctx, to)
}

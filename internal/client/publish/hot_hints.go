package publish

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// takesHints reports whether a contact may send a record past a shard to its lanes. An author's own shard is written
// no faster than the rate, so it needs no sparing, and one contact's false hint would hold up every term of the post.
func takesHints(to shard.Shard, record *posting.Record) bool {
	inLanes := record.Kind == posting.Post || record.Kind == posting.Tombstone
	return inLanes && to.IsHome() && to != shard.Author(record.Author, shard.Posts)
}

// advice is the lanes that a home's contacts have named so far.
type advice []shard.Handover

// hear returns the lanes that a contact names, and whether to follow them. One contact's word is not enough, since a
// false lane takes a second to refute. A liar could choose, among ranges of any depth, one whose replicas are hostile.
func (a *advice) hear(route overlay.Route, home shard.Shard, post *posting.Record) (lanes []shard.Handover, sure bool) {
	named := wire.DecodeNote[wire.Advice](route.Note).Lanes
	lanes = home.Ways(slices.DeleteFunc(named, func(h shard.Handover) bool { return h.Width == 0 }), post.ID)
	sure = len(lanes) > 0 && (route.Local || slices.Contains(*a, lanes[0]))
	*a = append(*a, lanes...)
	return lanes, sure
}

// heedHints has a round end in favour of the lanes that its contacts advise.
func (w *writing) heedHints(round *quorum.Round[wire.Written], h *hop) {
	var advised advice
	round.Divert = func(route overlay.Route) bool {
		lanes, sure := advised.hear(route, w.write.Shard, w.subject)
		if sure {
			h.onward, h.hinted = lanes, true
		}
		return h.hinted || len(lanes) > 0 && len(round.Routes()) < 2
	}
}

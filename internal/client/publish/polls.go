package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A caller may wait for a pending delete by repeating it. If each repeat that came after the end began anew,
// none would be saved on a slow link.

// endIsNews is how long an end is kept for such a caller. The network may lose a delete, so an old end proves little.
const endIsNews = 5 * time.Minute

// noteReply follows a request for a delete.
func (p *Publisher) noteReply(id posting.ID, state api.State) {
	if state == api.Pending {
		p.polled.ContainsOrAdd(id, 0)
	} else {
		p.polled.Remove(id)
	}
}

// noteDeleted follows the last write of a tombstone.
func (p *Publisher) noteDeleted(id posting.ID) {
	p.found.Remove(id) // so that a repeat goes to the terms only if the post has shown again
	if p.polled.Contains(id) {
		p.polled.Add(id, p.Clock.Elapsed()+endIsNews)
	}
}

// tellEnd reports, once, that a delete which was called pending has just been saved.
func (p *Publisher) tellEnd(id posting.ID) bool {
	until, _ := p.polled.Peek(id)
	return p.Clock.Elapsed() < until && !p.found.Contains(id) && !p.hasTask(id) && p.polled.Remove(id)
}

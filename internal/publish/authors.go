package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/posting"
)

// Writing reports whether a write of the author's own is under way or in the outbox.
func (p *Publisher) Writing(author posting.Key) (writing bool) {
	p.mu.Lock()
	for _, j := range p.jobs {
		writing = writing || j.record.Author == author && j.Pause == 0
	}
	p.mu.Unlock()
	err := p.ownTasks(nil, func(_ []byte, _ task, record *posting.Record) bool {
		writing = writing || record.Author == author
		return !writing
	})
	return writing || err != nil
}

// Stamp returns a time after that of every post made here so far, and before that of any later one.
func (p *Publisher) Stamp() time.Time { return p.stamp(p.Verifier.Now()) }

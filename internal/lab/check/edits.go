package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// clockSpread is the most by which two peers' times differ.
const clockSpread = 2 * time.Second

// edit is what clients were told of one edit of a post.
type edit struct {
	post *post
	text string
	// first is its earliest entry. It was dated by the time that its peer had accepted it.
	first           history.Op
	accepted, saved time.Duration
	refused         time.Duration
}

func (l *ledger) addEdits(entries []history.Edit) {
	for _, entry := range entries {
		p := l.find(entry.ID)
		if p == nil {
			continue
		}
		e := p.editOf(entry)
		if e == nil {
			e = &edit{post: p, text: entry.Text, first: entry.Op, accepted: Never, saved: Never, refused: Never}
			p.edits = append(p.edits, e)
		}
		if entry.Start < e.first.Start {
			e.first = entry.Op
		}
		switch {
		case entry.Own == history.Hostile:
		case entry.State == history.Refused:
			e.refused = entry.End
		case entry.State == history.Saved && entry.End < p.deleteSent: // a delete also ends a pending edit
			e.saved, e.accepted = min(e.saved, entry.End), min(e.accepted, entry.End)
		case entry.State == history.Pending:
			e.accepted = min(e.accepted, entry.End)
		}
	}
}

func (p *post) editOf(entry history.Edit) *edit {
	for _, e := range p.edits {
		if e.text == entry.Text && e.first.Due == entry.Due {
			return e
		}
	}
	return nil
}

// hasVersion reports whether a result's text was sent for the post, and whether that was always refused.
func (p *post) hasVersion(result *history.Post) (sent, refused bool) {
	if result.Edited.IsZero() {
		return p.text == result.Text, false
	}
	for _, e := range p.edits {
		if e.text == result.Text {
			sent, refused = true, (refused || !sent) && e.refused != Never
		}
	}
	return sent, refused
}

// successor gives an edit that is due at start, and surely later than e, or than the first text if e is nil.
func (p *post) successor(e *edit, start time.Duration) *edit {
	for _, later := range p.edits {
		if isDue(later.saved, start) && (e == nil || e.accepted < later.first.Start-clockSpread) {
			return later
		}
	}
	return nil
}

// mayShow reports whether a whole answer between start and end may have the edit's text.
func (e *edit) mayShow(start, end time.Duration) bool {
	return e.refused == Never && e.first.Start <= end && e.post.successor(e, start) == nil
}

// hasDueMatch reports whether every text that an answer may show is due, and matches.
func (p *post) hasDueMatch(q *query, start, end time.Duration) bool {
	if p.successor(nil, start) == nil && q.Match(p.text) != match.Yes {
		return false
	}
	return !slices.ContainsFunc(p.edits, func(e *edit) bool {
		return e.mayShow(start, end) && (!isDue(e.saved, start) || q.Match(e.text) != match.Yes)
	})
}

func (p *post) editsSent() (s string) {
	for _, e := range p.edits {
		s += fmt.Sprintf(", edited to %.200q on peer %d at %s, saved at %s",
			e.text, e.first.Peer, moment(e.first.Start), moment(e.saved))
	}
	return s
}

// checkText blames a result whose text a due edit has replaced. A word that the edit removed can find only such a text.
func (s *searchChecker) checkText(r request, q *query, result *history.Post, whole bool) {
	p := s.posts.find(result.ID)
	current := p.successor(nil, r.Start) == nil
	if !result.Edited.IsZero() {
		current = slices.ContainsFunc(p.edits, func(e *edit) bool {
			return e.text == result.Text && p.successor(e, r.Start) == nil
		})
	}
	kind := OldTextStill
	if whole {
		kind = OldText
	}
	if !current && (whole || r.Audit && !s.Run.BeyondPromise) {
		s.blame(r.about(p.placements, q.reads), kind, "it shows %.200q for %s%s", result.Text, p, p.editsSent())
	}
}

// ownEdits are those that were sent through this machine.
func (c *checker) ownEdits() (edits []*edit) {
	seen := map[*edit]bool{}
	for _, entry := range c.Edits {
		if p := c.posts.find(entry.ID); p != nil && !seen[p.editOf(entry)] {
			e := p.editOf(entry)
			edits, seen[e] = append(edits, e), true
		}
	}
	return edits
}

func (e *edit) attempt() attempt {
	// Of two edits, the one that loses may end with no slot.
	return attempt{
		request: request{Op: e.first, verb: "edit of", object: e.post.id},
		settled: min(e.saved, e.refused), saved: e.saved != Never && len(e.post.edits) == 1, refused: e.refused != Never,
	}
}

// checkEdits checks that a saved post can be edited, and that no edit stays pending once faults are healed.
func (c *checker) checkEdits(result *Result) {
	for _, e := range c.ownEdits() {
		if e.saved != Never {
			result.Changes.Edits++
		}
	}
	for _, entry := range c.Edits {
		p := c.posts.find(entry.ID)
		if p == nil || entry.Own == history.Hostile {
			continue
		}
		r := request{Op: entry.Op, verb: "edit of", object: entry.ID}
		isUnsaved := p.editOf(entry).saved == Never && p.deleteSent == Never
		// A peer may ask its user about an edit that has met another.
		isAsking := entry.Held != "" && len(p.edits) > 1
		switch {
		case entry.State == history.NoSuchPost && p.dueIn(entry.Start, entry.End) && !c.Run.BeyondPromise:
			c.blame(r, SilentGap, "it was told that there is no %s", p)
		case entry.Audit && entry.Own == history.Awake && isUnsaved && !isAsking:
			c.blame(r, StuckWrite, "it was never saved: state %q, held %q, error %q", entry.State, entry.Held, entry.Err)
		}
	}
}

package search

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A log or a tip says only that a post has been edited. The stream reads it again, as it does for any hint.

// noteVersion keeps what orders a given version among its post's others.
func (w *watch) noteVersion(r *posting.Record) {
	if r.IsEdit() {
		w.edits[r.ID] = &posting.Record{Kind: r.Kind, Revision: r.Revision, Sum: r.Sum}
	}
}

// isLater reports whether a record follows the version of its post that was last given.
func (w *watch) isLater(r *posting.Record) bool {
	last := w.edits[r.ID]
	return !r.IsOriginal() && (last == nil || r.Supersedes(last))
}

// takeEdit notes a result whose ID has been given before.
func (w *watch) takeEdit(edit *posting.Record) {
	switch {
	case !w.isLater(edit):
	case w.left[edit.ID]:
		delete(w.left, edit.ID)
		delete(w.given, edit.ID) // so it is news again
	case w.given[edit.ID]:
		if w.noteVersion(edit); w.held[edit.ID] != nil {
			w.held[edit.ID] = edit
		}
		w.events = append(w.events, api.Event{Kind: api.EventEdited, Post: w.postOf(edit)})
	}
}

// takeRevised takes a post back that an edit has made no match. A retraction stands for one that may match elsewhere.
func (w *watch) takeRevised(later *posting.Record) {
	if w.given[later.ID] && w.isLater(later) {
		w.given[later.ID], w.left[later.ID] = false, true
		delete(w.held, later.ID)
		w.events = append(w.events, api.Event{Kind: api.EventDeleted, ID: later.ID.String(), Edited: true})
	}
}

package search

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A log or a tip says only that a post has been edited. The stream reads it again, as it does for any hint.

// takeEdit notes a result whose ID has been given before.
func (w *watch) takeEdit(edit *posting.Record) {
	if left := w.left[edit.ID]; left != nil && edit.Supersedes(left) {
		delete(w.left, edit.ID)
		delete(w.given, edit.ID) // so it is news again
	} else if shown := w.held[edit.ID]; shown != nil && edit.Supersedes(shown) {
		w.held[edit.ID] = edit
		w.events = append(w.events, api.Event{Kind: api.EventEdited, Post: w.postOf(edit)})
	}
}

// takeRevised takes a post back that an edit has made no match. A retraction stands for one that may match elsewhere.
func (w *watch) takeRevised(later *posting.Record) {
	if shown := w.held[later.ID]; shown != nil && later.Supersedes(shown) {
		w.given[later.ID], w.left[later.ID] = false, shown
		delete(w.held, later.ID)
		w.events = append(w.events, api.Event{Kind: api.EventDeleted, ID: later.ID.String(), Edited: true})
	}
}

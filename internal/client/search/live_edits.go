package search

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A log or a tip says only that a post has been edited. The stream reads it again, as it does for any hint.
// A retraction says only that one term has lost the post. So it is a hint too, if the query may have it under another.

// noteVersion keeps what orders a version among its post's others.
func (w *watch) noteVersion(r *posting.Record) {
	if delete(w.leaving, r.ID); !r.IsOriginal() {
		w.edits[r.ID] = &posting.Record{Kind: r.Kind, Revision: r.Revision, Sum: r.Sum}
	}
}

// isLater reports whether a record follows the version of its post that the stream last told of.
func (w *watch) isLater(r *posting.Record) bool {
	last := w.edits[r.ID]
	return !r.IsOriginal() && (last == nil || r.Supersedes(last))
}

// takeEdit notes a result that is no news.
func (w *watch) takeEdit(edit *posting.Record, from finding) {
	switch {
	case !w.isLater(edit):
	case w.left[edit.ID]:
		delete(w.left, edit.ID)
		w.give(edit, from)
		w.events = append(w.events, api.Event{Kind: api.EventPost, Post: w.postOf(edit)})
	case w.given[edit.ID]:
		if w.noteVersion(edit); w.held[edit.ID] != nil {
			w.held[edit.ID] = edit
		}
		w.events = append(w.events, api.Event{Kind: api.EventEdited, Post: w.postOf(edit)})
	}
}

// takeRevised takes a post back that an edit has made no result, or else looks for it again.
func (w *watch) takeRevised(later *posting.Record, from finding) {
	id, key := later.ID, hintKey{later.ID, true}
	if !w.given[id] || !w.isLater(later) {
		return
	}
	if _, ok := w.leaving[id]; !ok {
		w.leaving[id] = w.now()
	}
	again := &hint{heard: w.leaving[id], next: w.now()}
	// An edit reaches its shards one by one, so one part can miss it until it is due.
	if !from.sure() || id.Compare(from.floor) < 0 || from.overlaps && w.readBegan.Before(again.due()) {
		if w.hints[key] == nil {
			w.hints[key] = again
		}
		return
	}
	w.given[id], w.left[id] = false, true
	delete(w.held, id)
	// The edit follows its retraction, so it is given if it turns out to match.
	w.noteVersion(&posting.Record{Kind: posting.Tombstone, ID: id, Revision: later.Revision})
	w.events = append(w.events, api.Event{Kind: api.EventDeleted, ID: id.String(), Edited: true})
}

package api

import (
	"iter"
	"time"
)

// EventKind says what a live search has to tell.
type EventKind string

// The kinds of Event.
const (
	// EventPost gives a match, once. One that was saved late comes after newer ones.
	EventPost EventKind = "post"
	// EventEdited gives a later version of a post that the stream gave, which still matches.
	EventEdited EventKind = "edited"
	// EventDeleted says that the post with ID, which the stream gave, has been deleted.
	EventDeleted EventKind = "deleted"
	// EventSkipped says that matches dated from Since and before Until may not have been given. A search finds them.
	EventSkipped EventKind = "skipped"
	// EventCurrent says that the stream has caught up, and looks after the matches dated after Since. It follows the
	// opening posts, ends every spell of ErrUnavailable, and comes again when the stream lets its oldest posts go.
	EventCurrent EventKind = "current"
)

// Event is one item of a live search. A zero Since is the beginning of time.
type Event struct {
	Kind  EventKind `json:"event"`
	Post  Post      `json:"post,omitzero"`
	ID    string    `json:"id,omitempty"`
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Edited says that an EventDeleted is for a post which no longer matches. It is given again if a later edit does.
	Edited bool `json:"edited,omitempty"`
	// OnlyLate says that a skipped range lacks nothing yet, but that what is saved there later may not be given.
	OnlyLate bool `json:"only_late,omitempty"`
}

// ErrSkipped is how Follow reports an EventSkipped. It is also an ErrUnavailable, after which a stream goes on.
var ErrSkipped = Errorf(ErrUnavailable, "the live search has skipped some matches")

// PostsOf makes Follow of Watch.
func PostsOf(events iter.Seq2[Event, error]) iter.Seq2[Post, error] {
	return func(yield func(Post, error) bool) {
		for event, err := range events {
			if event.Kind == EventSkipped {
				err = ErrSkipped
			}
			if (err != nil || event.Kind == EventPost) && !yield(event.Post, err) {
				return
			}
		}
	}
}

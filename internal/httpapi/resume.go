package httpapi

import (
	"context"
	"errors"
	"iter"
	"maps"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// reopenAfter is the pause before a peer that has gone away is asked for its stream again.
const reopenAfter = time.Second

// resumed is a peer's Watch. If that peer is another process, which goes away, it waits for it and follows on, as an ErrUnavailable promises.
func resumed(ctx context.Context, peer api.Peer, request api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		s := splice{given: map[string]time.Time{}}
		for away := true; away; {
			away = false
			for event, err := range peer.Watch(ctx, request) {
				if away = errors.Is(err, ErrUnreachable); away && s.broken {
					break
				}
				if s.broken = s.broken || away; err != nil && !yield(event, err) {
					return
				}
				for _, event := range s.pass(event) {
					if !yield(event, nil) {
						return
					}
				}
			}
			if away {
				select {
				case <-ctx.Done():
					return
				case <-time.After(reopenAfter):
				}
			}
		}
	}
}

// splice makes one stream of several in a row.
type splice struct {
	// given are the dates of the posts that were given, of those after since.
	given map[string]time.Time
	since time.Time
	// opened says that a stream has been current, and broken that none has been since the last one ended.
	opened, broken bool
}

// pass returns what to say for an event.
func (s *splice) pass(event api.Event) (events []api.Event) {
	switch event.Kind {
	case api.EventPost:
		if _, given := s.given[event.Post.ID]; given || event.Post.Time.Before(s.since) {
			return nil
		}
		s.given[event.Post.ID] = event.Post.Time
	case api.EventCurrent:
		// The new stream has only the newest matches, and knows nothing of what the last one gave.
		if s.broken && s.opened {
			events = append(events, api.Event{Kind: api.EventSkipped, Since: s.since, Until: time.Now().UTC()})
		}
		if event.Since.Before(s.since) {
			event.Since = s.since
		}
		s.since, s.opened, s.broken = event.Since, true, false
		maps.DeleteFunc(s.given, func(_ string, at time.Time) bool { return at.Before(s.since) })
	case "":
		return nil
	}
	return append(events, event)
}

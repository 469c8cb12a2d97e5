package httpapi

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// reopenAfter is the pause before a peer that has gone away is asked for its stream again.
const reopenAfter = time.Second

// resumed is a peer's Watch. If that peer is another process, which goes away, it waits for it and follows on, as an ErrUnavailable promises.
func resumed(ctx context.Context, peer api.Peer, request api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		s := splice{given: map[string]givenPost{}}
		for away := true; away; {
			away = false
			if s.stream++; s.opened {
				request.Resume = new(s.since)
				s.resume()
			}
			for event, err := range peer.Watch(ctx, request) {
				if away = errors.Is(err, ErrUnreachable); away && s.broken {
					break
				}
				if s.broken = s.broken || away; err != nil && !yield(event, err) {
					return
				}
				events := []api.Event{event}
				if event.Kind == api.EventCurrent && s.broken {
					// It is not current until it knows what became of its posts, so it starts over if it cannot tell.
					deletes, sure := s.deletesAmong(ctx, peer, s.missing(event.Since))
					if events, away = deletes, !sure; sure {
						events = append(events, event)
					}
				}
				for _, event := range events {
					if event, news := s.pass(event); news && !yield(event, nil) {
						return
					}
				}
				if away {
					break
				}
			}
			if away {
				if !async.Sleep(ctx, reopenAfter) {
					return
				}
			}
		}
	}
}

// deletesAmong fetches posts, since one that a search lacks may only be muted. sure says that it could tell for all.
func (s *splice) deletesAmong(ctx context.Context, peer api.Peer, ids []string) (deletes []api.Event, sure bool) {
	sure = true
	for _, id := range ids {
		switch answer, err := peer.Post(ctx, id); {
		case len(answer.Results) > 0 && answer.Results[0].Edited.After(s.given[id].edited):
			deletes = append(deletes, api.Event{Kind: api.EventDeleted, ID: id, Edited: true})
		case len(answer.Results) > 0:
		case err != nil || answer.Partial:
			sure = false
		default:
			deletes = append(deletes, api.Event{Kind: api.EventDeleted, ID: id})
		}
	}
	return deletes, sure
}

type givenPost struct {
	at, edited time.Time
	// text tells apart the edits that two devices have given one date.
	text string
	// stream is the last that gave it.
	stream  int
	deleted bool
}

func (p givenPost) yieldsTo(next api.Post) bool {
	return next.Edited.After(p.edited) || next.Edited.Equal(p.edited) && next.Text != p.text
}

// splice makes one stream of several in a row.
type splice struct {
	// given are the posts that were given, of those that the present stream or the next may repeat.
	given map[string]givenPost
	since time.Time
	// first is where the last stream's care ended, and nothing below it is passed on. A resumed stream goes back to the
	// start of that date, and so beyond it.
	first posting.ID
	// stream numbers the present one.
	stream int
	// opened says that a stream has been current, and broken that none has been since the last one ended.
	opened, broken bool
}

// resume notes where the next stream takes over.
func (s *splice) resume() {
	maps.DeleteFunc(s.given, func(_ string, post givenPost) bool { return post.at.Before(s.since) })
	var tied []posting.ID
	for encoded, post := range s.given {
		if id, err := posting.ParseID(encoded); err == nil && post.at.Equal(s.since) {
			tied = append(tied, id)
		}
	}
	if len(tied) > 0 {
		s.first = slices.MinFunc(tied, posting.ID.Compare)
	} else if start := posting.FirstAt(posting.OrderAt(s.since)); s.first.Compare(start) < 0 {
		s.first = start
	}
}

func (s *splice) isBeforeFirst(encoded string) bool {
	id, err := posting.ParseID(encoded)
	return err == nil && id.Compare(s.first) < 0
}

// missing lists the posts from since on that an earlier stream gave, and the present one has not.
func (s *splice) missing(since time.Time) (ids []string) {
	for id, post := range s.given {
		if post.stream != s.stream && !post.deleted && !post.at.Before(since) {
			ids = append(ids, id)
		}
	}
	return ids
}

// pass returns what to say for an event, unless it is no news.
func (s *splice) pass(event api.Event) (_ api.Event, news bool) {
	switch event.Kind {
	case api.EventPost, api.EventEdited:
		if s.isBeforeFirst(event.Post.ID) {
			return event, false
		}
		post, given := s.given[event.Post.ID]
		post.at, post.stream = event.Post.Time, s.stream
		if given && !post.yieldsTo(event.Post) {
			s.given[event.Post.ID] = post
			return event, false
		} else if given && !post.deleted {
			event.Kind = api.EventEdited
		}
		post.edited, post.text, post.deleted = event.Post.Edited, event.Post.Text, false
		s.given[event.Post.ID] = post
	case api.EventDeleted:
		if post, given := s.given[event.ID]; post.deleted || s.isBeforeFirst(event.ID) {
			return event, false
		} else if given {
			post.deleted = true
			s.given[event.ID] = post
		}
	case api.EventCurrent:
		if event.Since.Before(s.since) {
			event.Since = s.since
		}
		s.since, s.opened, s.broken = event.Since, true, false
		// A stream still gives what it finds below since. It repeats none of its own posts, but may an earlier stream's.
		maps.DeleteFunc(s.given, func(_ string, p givenPost) bool { return p.stream == s.stream && p.at.Before(s.since) })
	case "":
		return event, false
	}
	return event, true
}

package httpapi

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// restartingPeer gives one of its streams each time, and goes away at the end of all but the last.
type restartingPeer struct {
	api.Peer
	streams [][]api.Event
	// fetches are its answers to Post, in order.
	fetches []api.Answer[api.Post]
}

func (p *restartingPeer) Post(context.Context, string) (answer api.Answer[api.Post], _ error) {
	answer, p.fetches = p.fetches[0], p.fetches[1:]
	return answer, nil
}

func (p *restartingPeer) Watch(ctx context.Context, _ api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for _, event := range p.streams[0] {
			if !yield(event, nil) {
				return
			}
		}
		if p.streams = p.streams[1:]; len(p.streams) > 0 {
			yield(api.Event{}, ErrUnreachable)
		} else {
			<-ctx.Done()
		}
	}
}

// followFor returns what a stream sends in some virtual time.
func followFor(t *testing.T, peer api.Peer, lasts time.Duration) (sent string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), lasts)
		defer cancel()
		h, w := &handler{streams: t.Context(), followers: make(chan struct{}, 1)}, httptest.NewRecorder()
		h.Peer = peer
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/search/live?q=storm", nil)
		r.Pattern = liveRoute
		h.follow(w, r)
		sent = w.Body.String()
	})
	return sent
}

func TestAStreamGoesOnAfterThePeerBehindItRestarts(t *testing.T) {
	post := func(id string) api.Event { return api.Event{Kind: api.EventPost, Post: api.Post{ID: id}} }
	current := api.Event{Kind: api.EventCurrent}
	peer := &restartingPeer{streams: [][]api.Event{{post("a"), current}, nil, nil, {post("a"), post("b"), current}}}
	var kinds []string
	for _, match := range regexp.MustCompile(`event: (\w+)`).FindAllStringSubmatch(followFor(t, peer, time.Minute), -1) {
		kinds = append(kinds, match[1])
	}
	if got, want := strings.Join(kinds, " "), "post current error post current"; got != want {
		t.Errorf("it said %q, want %q", got, want)
	}
}

func TestAQuietStreamShowsThatItIsAlive(t *testing.T) {
	if sent := followFor(t, &restartingPeer{streams: [][]api.Event{nil}}, time.Minute); strings.Count(sent, ": following\n\n") < 3 {
		t.Errorf("in a minute it sent %q", sent)
	}
}

func TestAResumedStreamReportsTheDeletesThatItMissed(t *testing.T) {
	post, current := api.Event{Kind: api.EventPost, Post: api.Post{ID: "a"}}, api.Event{Kind: api.EventCurrent}
	gone, flagged, muted := api.Answer[api.Post]{}, api.Answer[api.Post]{Partial: true}, api.Answer[api.Post]{Results: []api.Post{post.Post}}
	for name, c := range map[string]struct {
		streams [][]api.Event
		fetches []api.Answer[api.Post]
		deletes int
	}{
		"deleted meanwhile":     {[][]api.Event{{post, current}, {current}, {current}}, []api.Answer[api.Post]{gone}, 1},
		"deleted before":        {[][]api.Event{{post, current, {Kind: api.EventDeleted, ID: "a"}}, {current}}, nil, 1},
		"only muted":            {[][]api.Event{{post, current}, {current}}, []api.Answer[api.Post]{muted}, 0},
		"flagged, then deleted": {[][]api.Event{{post, current}, {current}}, []api.Answer[api.Post]{flagged, gone}, 1},
		"flagged, then found":   {[][]api.Event{{post, current}, {current}}, []api.Answer[api.Post]{flagged, muted}, 0},
	} {
		sent := followFor(t, &restartingPeer{streams: c.streams, fetches: c.fetches}, time.Minute)
		if strings.Count(sent, "event: deleted") != c.deletes || strings.Count(sent, "event: current") != len(c.streams) {
			t.Errorf("%s: it sent %q", name, sent)
		}
	}
}

func TestAResumedStreamGivesNoOlderPostOfItsFirstDate(t *testing.T) {
	date := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	tied := func(rank byte) api.Event {
		id := posting.FirstAt(posting.OrderAt(date))
		id[8] = rank
		return api.Event{Kind: api.EventPost, Post: api.Post{ID: id.String(), Time: date, Text: fmt.Sprint("rank", rank)}}
	}
	deleted := func(rank byte) api.Event { return api.Event{Kind: api.EventDeleted, ID: tied(rank).Post.ID} }
	current := api.Event{Kind: api.EventCurrent, Since: date}
	again := []api.Event{tied(1), tied(2), tied(3), tied(13), tied(15), current}
	sent := followFor(t, &restartingPeer{streams: [][]api.Event{{tied(3), tied(15), current}, again, append(again, deleted(1), deleted(3))}}, time.Minute)
	if got, want := strings.Join(regexp.MustCompile(`rank\d+|event: deleted`).FindAllString(sent, -1), " "), "rank3 rank15 rank13 event: deleted"; got != want {
		t.Errorf("it gave %q, want %q", got, want)
	}
}

// A busy stream lets dates go, and still gives the posts that it then finds there.
func TestAStreamPassesOnWhatItFindsBelowItsSince(t *testing.T) {
	at := func(second int) time.Time { return time.Date(2020, 1, 1, 0, 0, second, 0, time.UTC) }
	post := func(second int) api.Event {
		id := posting.FirstAt(posting.OrderAt(at(second))).String()
		return api.Event{Kind: api.EventPost, Post: api.Post{ID: id, Time: at(second), Text: fmt.Sprint("post", second)}}
	}
	edited := func(second int) api.Event {
		e := post(second)
		e.Kind, e.Post.Edited, e.Post.Text = api.EventEdited, at(59), fmt.Sprint("edit", second)
		return e
	}
	deleted := func(second int) api.Event { return api.Event{Kind: api.EventDeleted, ID: post(second).Post.ID} }
	since := func(second int) api.Event { return api.Event{Kind: api.EventCurrent, Since: at(second)} }
	for want, streams := range map[string][][]api.Event{
		"post5 post3 event: deleted": {{post(5), since(1), since(4), post(3), deleted(3)}},
		"post3 edit3":                {{post(3), since(1), since(4), edited(3)}},
		"post2 post5 post3":          {{post(2), post(5), since(1)}, {post(5), since(4), post(2), post(3)}},
		"post5":                      {{post(5), since(4)}, {post(3), post(5), since(4), deleted(3)}},
		"post5 event: deleted":       {{post(5), since(4), deleted(5)}, {post(5), since(4), deleted(5)}},
	} {
		sent := followFor(t, &restartingPeer{streams: streams}, time.Minute)
		said := regexp.MustCompile(`(post|edit)\d+|event: deleted`).FindAllString(sent, -1)
		if got := strings.Join(said, " "); got != want {
			t.Errorf("it gave %q, want %q", got, want)
		}
	}
}

// Two devices that edit on top of a fast clock's version give their edits the same date.
func TestAStreamPassesOnAnEditWithTheDateOfTheLast(t *testing.T) {
	version := func(kind api.EventKind, text string) api.Event {
		return api.Event{Kind: kind, Post: api.Post{ID: "a", Text: text, Edited: time.Unix(1, 0)}}
	}
	stream := []api.Event{version(api.EventPost, "first"), version(api.EventEdited, "second")}
	sent := followFor(t, &restartingPeer{streams: [][]api.Event{stream}}, time.Minute)
	if !strings.Contains(sent, "second") {
		t.Errorf("it sent %q", sent)
	}
}

package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/text"
)

// maxFollowers bounds the live searches of one peer, each of which goes on asking the network.
const maxFollowers = 64

// following is a comment, which a stream sends at first and after longestSilence. Clients and proxies drop one that is quiet for long.
const (
	following      = ": following\n\n"
	longestSilence = 15 * time.Second
)

// eventError is the server-sent event of an error. The others are named by api.EventKind.
const eventError = "error"

func (h *handler) follow(w http.ResponseWriter, r *http.Request) {
	request, err := readPageRequest(r)
	if err = cmp.Or(err, checkInputs(r)); err != nil {
		h.fail(w, r, err)
		return
	}
	// Checked here because the status has to be sent before the first match is known.
	if _, err := text.ParseSearch(request.Query); err != nil {
		h.fail(w, r, api.Errorf(api.ErrInvalid, "%w", err))
		return
	}
	select {
	case h.followers <- struct{}{}:
		defer func() { <-h.followers }()
	default:
		h.fail(w, r, api.Errorf(api.ErrUnavailable, "this peer already follows %d searches", maxFollowers))
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(h.streams, cancel)()

	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the events back
	if r.Method == http.MethodHead || send(w, following) != nil {
		return
	}
	events := make(chan string)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		defer close(events)
		h.encodeEvents(ctx, request, events)
	})
	for {
		event, open := following, true
		select {
		case event, open = <-events:
		case <-time.After(longestSilence):
		}
		if !open || send(w, event) != nil {
			return
		}
	}
}

func (h *handler) encodeEvents(ctx context.Context, request api.Request, events chan<- string) {
	for event, err := range resumed(ctx, h.Peer, request) {
		name, body := event.Kind, any(event)
		if err != nil {
			name = eventError
			_, body = EncodeError(err)
		} else if name == api.EventPost {
			body = event.Post
		}
		data, err := json.Marshal(body) // one line, since JSON escapes line breaks
		if err != nil || ctx.Err() != nil {
			return
		}
		if !async.Send(ctx, events, fmt.Sprintf("event: %s\ndata: %s\n\n", name, data)) {
			return
		}
	}
}

func send(w http.ResponseWriter, event string) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout)) // not every writer has deadlines
	if _, err := io.WriteString(w, event); err != nil {
		return err
	}
	return control.Flush()
}

// Follow implements api.Peer.
func (c *Client) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return api.PostsOf(c.Watch(ctx, api.Request{Query: query}))
}

// Watch implements api.Peer. If the peer goes away, the last thing yielded is an ErrUnreachable.
func (c *Client) Watch(ctx context.Context, request api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		query := pageQuery(api.Request{Query: request.Query, As: request.As, Unmuted: request.Unmuted}) + looseQuery(request)
		if request.Resume != nil {
			query += "&resume=" + url.QueryEscape(request.Resume.Format(time.RFC3339Nano))
		}
		stream, err := c.openWatched(ctx, http.MethodGet, "/v1/search/live?"+query, nil)
		if err == nil {
			defer stream.Close()
			goesOn := func(event api.Event, err error) bool {
				return yield(event, err) && (err == nil || errors.Is(err, api.ErrUnavailable))
			}
			if err = readEvents(stream, goesOn); err == nil {
				return
			}
			err = c.unreachable(ctx, err)
		}
		if ctx.Err() == nil {
			yield(api.Event{}, err)
		}
	}
}

// readEvents returns nil if yield stopped it, and otherwise why the stream ended.
func readEvents(stream io.Reader, yield func(api.Event, error) bool) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxReplyBytes)
	var kind api.EventKind
	for lines.Scan() {
		switch field, value, _ := bytes.Cut(lines.Bytes(), []byte(": ")); string(field) {
		case "event":
			kind = api.EventKind(value)
		case "data":
			if !yield(decodeEvent(kind, value)) {
				return nil
			}
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func decodeEvent(kind api.EventKind, data []byte) (api.Event, error) {
	event, failure := api.Event{Kind: kind}, ErrorBody{}
	switch kind {
	case eventError:
		err := json.Unmarshal(data, &failure)
		return api.Event{}, cmp.Or(err, failure.decode())
	case api.EventPost:
		err := json.Unmarshal(data, &event.Post)
		return event, err
	default:
		err := json.Unmarshal(data, &event)
		return event, err
	}
}

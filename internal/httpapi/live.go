package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/text"
)

// maxFollowers bounds the live searches of one peer, each of which goes on asking the network.
const maxFollowers = 64

// The server-sent events of a live search.
const (
	eventPost  = "post"
	eventError = "error"
)

func (h *handler) follow(w http.ResponseWriter, r *http.Request) {
	request, err := readPageRequest(r)
	if err != nil {
		h.fail(w, r, err)
		return
	}
	// Checked here because the status has to be sent before the first match is known.
	if _, err := text.ParseQuery(request.Query); err != nil {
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
	if r.Method == http.MethodHead || send(w, ": following\n\n") != nil {
		return
	}
	for post, err := range h.Peer.Follow(ctx, request.Query) {
		event, body := eventPost, any(post)
		if err != nil {
			event = eventError
			_, body = EncodeError(err)
		}
		data, err := json.Marshal(body) // one line, since JSON escapes line breaks
		if err != nil || ctx.Err() != nil || send(w, fmt.Sprintf("event: %s\ndata: %s\n\n", event, data)) != nil {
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

// Follow implements api.Peer. If the peer goes away, the last thing yielded is an ErrUnreachable.
func (c *Client) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return func(yield func(api.Post, error) bool) {
		stream, err := c.open(ctx, http.MethodGet, "/v1/search/live?"+pageQuery(api.Request{Query: query}), nil)
		if err == nil {
			defer stream.Close()
			if err = readEvents(stream, yield); err == nil {
				return
			}
			err = c.unreachable(ctx, err)
		}
		if ctx.Err() == nil {
			yield(api.Post{}, err)
		}
	}
}

// readEvents returns nil if yield stopped it, and otherwise why the stream ended.
func readEvents(stream io.Reader, yield func(api.Post, error) bool) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxReplyBytes)
	var event string
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		if string(field) == "event" {
			event = string(value)
		}
		if string(field) != "data" {
			continue
		}
		var post api.Post
		var failure ErrorBody
		switch {
		case event == eventPost && json.Unmarshal(value, &post) == nil:
			if !yield(post, nil) {
				return nil
			}
		case event == eventError && json.Unmarshal(value, &failure) == nil:
			if !yield(api.Post{}, failure.decode()) {
				return nil
			}
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

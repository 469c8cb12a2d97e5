package mobile

import (
	"net/http"
	"strings"
)

// replyWriter collects a reply, or passes on the events of a stream. The API writes each event in one piece.
type replyWriter struct {
	header  http.Header
	status  int
	body    strings.Builder
	onEvent func(name, data string)
}

func (w *replyWriter) Header() http.Header    { return w.header }
func (w *replyWriter) WriteHeader(status int) { w.status = status }
func (w *replyWriter) Flush()                 {}

func (w *replyWriter) Write(piece []byte) (int, error) {
	if w.header.Get("Content-Type") != "text/event-stream" {
		return w.body.Write(piece)
	}
	if name, data, isEvent := strings.Cut(strings.TrimSpace(string(piece)), "\ndata: "); isEvent {
		w.onEvent(strings.TrimPrefix(name, "event: "), data)
	}
	return len(piece), nil
}

func (w *replyWriter) reply() *Reply { return &Reply{Status: w.status, Body: w.body.String()} }

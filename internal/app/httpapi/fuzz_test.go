package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/api"
)

// A body is either refused as invalid, or gives text with no replacement character but the author's own.
func FuzzReadBody(f *testing.F) {
	for _, seed := range []string{`{"text":"a","time":"2020-01-01T00:00:00Z"}`, `{"text":"\ud83d\ude00\\\ud83d"}`, `{"text":"\u`, "\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		draft, err := ReadBody[api.Draft](httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)))
		written := bytes.Contains(body, []byte("\ufffd")) || bytes.Contains(bytes.ToLower(body), []byte(`\ufffd`))
		if err != nil && !errors.Is(err, api.ErrInvalid) {
			t.Errorf("error of the wrong kind: %v", err)
		}
		if err == nil && !written && strings.ContainsRune(draft.Text, utf8.RuneError) {
			t.Errorf("%q was altered to %q", body, draft.Text)
		}
	})
}

func FuzzReadEvents(f *testing.F) {
	f.Add("event: post\ndata: {\"text\":\"a\"}\n\n: comment\nevent: error\ndata: {\"error\":{\"code\":\"invalid\"}}\n\n")
	f.Fuzz(func(t *testing.T, stream string) {
		events := 0
		err := readEvents(strings.NewReader(stream), func(api.Event, error) bool { events++; return true })
		if err == nil || events > strings.Count(stream, "data: ") {
			t.Errorf("%d events, and the end was %v", events, err)
		}
	})
}

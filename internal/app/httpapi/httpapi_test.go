package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/murmur-search/murmur/internal/api"
)

// scriptedPeer publishes with a chosen outcome, and streams what it is sent. The routes are
// tested against real peers in cmd/murmur.
type scriptedPeer struct {
	api.Peer
	state api.State
	err   error
	live  chan api.Event
}

func (p *scriptedPeer) Status(context.Context) (api.Status, error) {
	return api.Status{Ready: true, Postings: 7, Problems: []api.Problem{{Code: "clock"}}}, nil
}

func (p *scriptedPeer) Publish(_ context.Context, draft api.Draft) (api.Receipt, error) {
	return api.Receipt{ID: draft.Text, State: p.state}, p.err
}

func (p *scriptedPeer) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{}, p.err
}

func (p *scriptedPeer) People(_ context.Context, request api.Request) (api.Answer[api.Profile], error) {
	return api.Answer[api.Profile]{Partial: request.Query == "far"}, p.err
}

func (p *scriptedPeer) Watch(ctx context.Context, _ api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for more := p.err == nil || yield(api.Event{}, p.err); more; {
			select {
			case event := <-p.live:
				more = yield(event, nil)
			case <-ctx.Done():
				return
			}
		}
	}
}

func listen(t *testing.T, peer api.Peer) *Server {
	t.Helper()
	page := http.FileServerFS(fstest.MapFS{"index.html": {Data: []byte("the page")}})
	server, err := Listen(t.TempDir(), "127.0.0.1:0", Config{Peer: peer, Page: page})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server
}

type reply struct {
	status int
	header http.Header
	body   string
}

// request sends a line such as "GET /v1/status" with the token, unless headers replace it.
func request(t *testing.T, c *Client, line, body string, headers map[string]string) reply {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.address+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	for name, value := range headers {
		r.Header.Set(name, value)
	}
	r.Host = headers["Host"]
	response, err := c.http.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return reply{response.StatusCode, response.Header, string(data)}
}

func (r reply) expect(t *testing.T, what any, status int) {
	t.Helper()
	var failure ErrorBody
	if r.status != status {
		t.Errorf("%q: status %d, want %d: %s", what, r.status, status, r.body)
	} else if status >= 400 && (json.Unmarshal([]byte(r.body), &failure) != nil || failure.Error.Message == "") {
		t.Errorf("%q: the error is not JSON: %s", what, r.body)
	}
}

func TestGuards(t *testing.T) {
	c := listen(t, &scriptedPeer{}).Client()
	for _, test := range []struct {
		header, value string
		api, page     int
	}{
		{"Authorization", "", 401, 200},
		{"Authorization", "Bearer wrong", 401, 200},
		{"Authorization", "Basic " + c.token, 401, 200},
		{"Authorization", "bearer " + c.token, 200, 200},
		{"Host", "other.example", 403, 403},
		{"Host", "localhost.other.example:80", 403, 403},
		{"Host", "192.0.2.1:7708", 403, 403},
		{"Host", "localhost:9", 200, 200},
		{"Host", "[::1]:9", 200, 200},
		{"Origin", "http://other.example", 403, 403},
		{"Origin", "http://127.0.0.1:9", 403, 403},
		{"Origin", "null", 403, 403},
		{"Origin", "http://" + c.address, 200, 200},
	} {
		headers := map[string]string{test.header: test.value}
		for line, want := range map[string]int{"GET /v1/status": test.api, "GET /metrics": test.api, "GET /": test.page} {
			got := request(t, c, line, "", headers)
			got.expect(t, []any{line, headers}, want)
			if got.header.Get("Content-Security-Policy") == "" || got.header.Get("Set-Cookie") != "" || strings.Contains(got.body, c.token) {
				t.Errorf("%s %v: unsafe reply %v", line, headers, got)
			}
		}
	}
}

func TestBadRequestsGetJSONErrors(t *testing.T) {
	c := listen(t, &scriptedPeer{state: api.Saved}).Client()
	for line, status := range map[string]int{
		"GET /v1/nothing": 404, "GET /v1": 404, "GET /v1//status": 404, "GET /v1/posts/": 404,
		"GET /nothing": 404, "POST /": 404, "DELETE /v1/status": 405,
		"GET /v1/search?q=a&limit=0": 400, "GET /v1/search?q=a&limit=101": 400, "GET /v1/people?q=a&limit=x": 400,
		"GET /v1/search?q=%ff": 400, "GET /v1/search?q=a&cursor=%zz": 400, "GET /v1/search/live?q=": 400,
	} {
		request(t, c, line, "", nil).expect(t, line, status)
	}
	for body, status := range map[string]int{
		``: 400, `{`: 400, `[]`: 400, `{"text":1}`: 400, `{"text":"a"} x`: 400, `{"text":"a","az":"b"}`: 400,
		`{"text":"a","time":"yesterday"}`: 400, "{\"text\":\"\xff\"}": 400,
		`{"text":"\ud83d"}`: 400, `{"text":"\ude00\ud83d"}`: 400,
		`{"text":"\ud83d\ude00"}`: 201, `{"text":"\\ud83d \ufffd"}`: 201,
		`{"text":"` + strings.Repeat("a", maxBodyBytes) + `"}`: 413,
	} {
		request(t, c, "POST /v1/posts", body, nil).expect(t, body[:min(len(body), 40)], status)
	}
}

func TestErrorsKeepTheirKindAndMessage(t *testing.T) {
	for _, kind := range []error{api.ErrInvalid, api.ErrNotFound, api.ErrForbidden, api.ErrExists, api.ErrUnavailable, api.ErrDiskFull} {
		c := listen(t, &scriptedPeer{err: api.Errorf(kind, "100%% the reason")}).Client()
		_, err := c.Publish(t.Context(), api.Draft{Text: "a"})
		if !errors.Is(err, kind) || errors.Is(err, ErrUnreachable) || err.Error() != "100% the reason" {
			t.Errorf("%v came back as %v", kind, err)
		}
	}
}

func TestABusyPeerSaysWhenToRetry(t *testing.T) {
	c := listen(t, &scriptedPeer{err: &api.BusyError{RetryAfter: time.Second}}).Client()
	got := request(t, c, "GET /v1/search?q=a", "", nil)
	got.expect(t, "busy", 503)
	if got.header.Get("Retry-After") != "1" || !strings.Contains(got.body, `"code":"unavailable"`) {
		t.Errorf("Retry-After %q with %s", got.header.Get("Retry-After"), got.body)
	}
	_, err := c.Search(t.Context(), api.Request{Query: "a"})
	if busy, ok := errors.AsType[*api.BusyError](err); !ok || busy.RetryAfter != time.Second || !errors.Is(err, api.ErrUnavailable) {
		t.Errorf("the client gives %#v", err)
	}
}

func TestRefusedAndPendingPosts(t *testing.T) {
	c := listen(t, &scriptedPeer{err: &api.RateLimitError{RetryAfter: 2100 * time.Millisecond}}).Client()
	got := request(t, c, "POST /v1/posts", `{"text":"a"}`, nil)
	got.expect(t, "over the rate", 429)
	_, err := c.Publish(t.Context(), api.Draft{Text: "a"})
	if limited, ok := errors.AsType[*api.RateLimitError](err); !ok || limited.RetryAfter != 3*time.Second || got.header.Get("Retry-After") != "3" {
		t.Errorf("got %v and Retry-After %q, want 3 s", err, got.header.Get("Retry-After"))
	}

	c = listen(t, &scriptedPeer{state: api.Pending}).Client()
	request(t, c, "POST /v1/posts", `{"text":"a"}`, nil).expect(t, "pending", 202)
	if _, err := c.Publish(t.Context(), api.Draft{Text: "\xff"}); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("the client sent invalid UTF-8: %v", err)
	}
}

func TestFollowCarriesErrorsAndPostsUntilTheServerStops(t *testing.T) {
	const text = "two\n\nevent: error\ndata: lines"
	peer := &scriptedPeer{err: api.ErrUnavailable, live: make(chan api.Event, 3)}
	peer.live <- api.Event{Kind: api.EventCurrent}
	peer.live <- api.Event{Kind: api.EventPost, Post: api.Post{Text: text}}
	peer.live <- api.Event{Kind: api.EventSkipped}
	server := listen(t, peer)
	next, stop := iter.Pull2(server.Client().Follow(t.Context(), "two"))
	defer stop()
	if _, err, _ := next(); !errors.Is(err, api.ErrUnavailable) || errors.Is(err, ErrUnreachable) {
		t.Fatalf("first: %v, want the peer's error", err)
	}
	if post, err, _ := next(); err != nil || post.Text != text {
		t.Fatalf("second: %q, %v", post.Text, err)
	}
	if _, err, _ := next(); !errors.Is(err, api.ErrSkipped) || !errors.Is(err, api.ErrUnavailable) {
		t.Fatalf("third: %v, want ErrSkipped", err)
	}
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err, _ := next(); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("last: %v, want ErrUnreachable", err)
	}
}

func TestWatchCarriesEveryKindOfEvent(t *testing.T) {
	at := time.Date(2026, 1, 2, 3, 4, 5, 6000, time.UTC)
	events := []api.Event{{Kind: api.EventDeleted, ID: "x"}, {Kind: api.EventSkipped, Since: at, Until: at.Add(time.Hour)}, {Kind: api.EventCurrent}}
	peer := &scriptedPeer{live: make(chan api.Event, 1)}
	next, stop := iter.Pull2(listen(t, peer).Client().Watch(t.Context(), api.Request{Query: "a OR b"}))
	defer stop()
	for _, want := range events {
		peer.live <- want
		if got, err, _ := next(); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestFollowersAreBounded(t *testing.T) {
	c := listen(t, &scriptedPeer{}).Client()
	for i := range maxFollowers {
		stream, err := c.open(t.Context(), http.MethodGet, "/v1/search/live?q=a", nil)
		if err != nil {
			t.Fatalf("follower %d: %v", i, err)
		}
		defer stream.Close()
	}
	request(t, c, "GET /v1/search/live?q=a", "", nil).expect(t, "one too many", 503)
}

func TestMetrics(t *testing.T) {
	c := listen(t, &scriptedPeer{}).Client()
	request(t, c, "POST /v1/posts", `{`, nil)
	gateway := Public(t.Context(), Config{Peer: &scriptedPeer{}}, admitAnyone)
	for _, query := range []string{"far", "near", "far"} {
		request(t, c, "GET /v1/people?q="+query, "", nil)
	}
	gateway.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/people?q=near", nil))
	got := request(t, c, "GET /metrics", "", nil).body
	for _, line := range []string{
		"murmur_ready 1", "murmur_postings 7", `murmur_problem{code="clock"} 1`,
		`murmur_api_request_seconds_count{route="POST /v1/posts",status="400"} 1`,
		`murmur_api_partial_answers_total{route="GET /v1/people"} 2`,
		`murmur_gateway_partial_answers_total{route="GET /v1/people"} 0`,
	} {
		if !strings.Contains(got, "\n"+line+"\n") {
			t.Errorf("no line %s in\n%s", line, got)
		}
	}
}

func TestFolderLeadsToTheServerWhileItRuns(t *testing.T) {
	server := listen(t, &scriptedPeer{})
	c, err := Dial(server.dir)
	if err != nil {
		t.Fatal(err)
	}
	if status, err := c.Status(t.Context()); err != nil || !status.Ready {
		t.Fatalf("status %v, %v", status, err)
	}
	info, err := os.Stat(filepath.Join(server.dir, TokenFile))
	if err != nil || (runtime.GOOS != "windows" && info.Mode().Perm() != 0o600) {
		t.Errorf("token file: %v, %v", info, err)
	}
	server.Close()
	if _, err := Dial(server.dir); !errors.Is(err, ErrUnreachable) {
		t.Errorf("after Close: %v", err)
	}
}

func TestEveryRouteIsInTheOpenAPIDescription(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromFile("../../../docs/build/openapi.yaml")
	if err == nil {
		err = description.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for pattern := range newHandler(Config{Peer: &scriptedPeer{}}).peerRoutes() {
		method, path, _ := strings.Cut(pattern, " ")
		if item := description.Paths.Value(path); item == nil || item.GetOperation(method) == nil {
			t.Errorf("%s is not described", pattern)
		}
	}
}

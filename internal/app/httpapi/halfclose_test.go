package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// slowPeer takes a while over a post, and like a real one gives up if its caller does.
type slowPeer struct{ api.Peer }

func (slowPeer) Publish(ctx context.Context, _ api.Draft) (api.Receipt, error) {
	select {
	case <-time.After(300 * time.Millisecond):
	case <-ctx.Done():
	}
	return api.Receipt{State: api.Saved}, ctx.Err()
}

func TestAClientThatClosesItsSendingSideGetsItsReply(t *testing.T) {
	c := listen(t, slowPeer{}).Client()
	conn, err := net.Dial("tcp", c.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const body = `{"text":"storm"}`
	fmt.Fprintf(conn, "POST /v1/posts HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", c.token, len(body), body)
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		t.Errorf("status %d", response.StatusCode)
	}
}

// queuingPeer has the changes of lists wait until their caller gives up.
type queuingPeer struct {
	api.Peer
	stopped chan time.Time
}

func (p queuingPeer) wait(ctx context.Context) error {
	<-ctx.Done()
	p.stopped <- time.Now()
	return ctx.Err()
}

func (p queuingPeer) SetFollowed(ctx context.Context, _, _ string, _ bool) (api.FollowReceipt, error) {
	return api.FollowReceipt{}, p.wait(ctx)
}

func (p queuingPeer) PublishMutes(ctx context.Context, _ string, _ bool) (api.MuteListReceipt, error) {
	return api.MuteListReceipt{}, p.wait(ctx)
}

func (p queuingPeer) MakeMuteListChange(ctx context.Context, _ *api.MuteListChange) (api.MuteListReceipt, error) {
	return api.MuteListReceipt{}, p.wait(ctx)
}

func (p queuingPeer) FollowMutes(ctx context.Context, _, _ string, _ bool) (api.MuteList, error) {
	return api.MuteList{}, p.wait(ctx)
}

func (p queuingPeer) Submit(ctx context.Context, _ api.Prepared) (api.Outcome, error) {
	return api.Outcome{}, p.wait(ctx)
}

func TestAChangeOfAListStopsWhenItsCallerHasGone(t *testing.T) {
	for _, route := range [][3]string{
		{http.MethodPut, "/v1/follows/k"},
		{http.MethodDelete, "/v1/follows/k"},
		{http.MethodPut, "/v1/published-mutes"},
		{http.MethodDelete, "/v1/published-mutes"},
		{http.MethodPut, "/v1/followed-mutes/k"},
		{http.MethodPost, "/v1/mute-list-changes/c"},
		{http.MethodPost, "/v1/writes", `{"mute_list_change":"c"}`},
	} {
		for _, leavesAfter := range []time.Duration{0, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				ctx, leave := context.WithTimeout(t.Context(), leavesAfter)
				defer leave()
				peer, began := queuingPeer{stopped: make(chan time.Time, 1)}, time.Now()
				request := httptest.NewRequestWithContext(ctx, route[0], route[1], strings.NewReader(route[2]))
				InProcess(peer).ServeHTTP(httptest.NewRecorder(), request)
				if ran := (<-peer.stopped).Sub(began); ran != max(leavesAfter, 2*time.Second) {
					t.Errorf("%s, left after %v, runs for %v", route, leavesAfter, ran)
				}
			})
		}
	}
}

// waitingPeer searches until its caller gives up.
type waitingPeer struct {
	api.Peer
	hangUp  func()
	stopped chan struct{}
}

func (p waitingPeer) Search(ctx context.Context, _ api.Request) (api.Answer[api.Post], error) {
	p.hangUp()
	<-ctx.Done()
	close(p.stopped)
	return api.Answer[api.Post]{}, ctx.Err()
}

func TestASearchStopsWhenItsCallerHasGone(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	peer := waitingPeer{hangUp: hangUp, stopped: make(chan struct{})}
	_, _ = listen(t, peer).Client().Search(ctx, api.Request{Query: "storm"}) // it is given up
	select {
	case <-peer.stopped:
	case <-time.After(replyTimeout / 4):
		t.Error("the search goes on")
	}
}

package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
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

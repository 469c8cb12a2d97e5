package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// namesakes reads a hundred shards for any search.
type namesakes struct{ Peer }

func (namesakes) SurplusProfiles(int64) []*posting.Record { return nil }

func (namesakes) Search(ctx context.Context, _ api.Request) (api.Answer[api.Post], error) {
	for range 100 {
		meter.Read(ctx)
	}
	return api.Answer[api.Post]{Shards: make([]api.ShardAnswer, 100)}, nil
}

func TestASearchCostsItsCallerATokenForEachShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		words, authors := "w0", ""
		for i := 1; i < 16; i++ {
			words += fmt.Sprint("+OR+w", i)
			authors += fmt.Sprintf("+from:%064x", i)
		}
		const authorsPerToken = int(meter.ShardCost / meter.AuthorCost)
		for query, shards := range map[string]int{words: 16, authors: 15 / authorsPerToken, "ferry+storm+-drill": 1} {
			if got := admitted(newCallers(nil), http.MethodGet, "/v1/search?q="+query, "192.0.2.1:1"); got != tokenBurst/shards {
				t.Errorf("%d searches of %d shards get in", got, shards)
			}
		}
		gateway := handler(t.Context(), namesakes{}, Sites{Any: true}, slog.New(slog.DiscardHandler))
		for _, want := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
			reply := httptest.NewRecorder()
			gateway.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/v1/search?q=from:ana", nil))
			if reply.Code != want {
				t.Errorf("a search for a common name gets %d, want %d", reply.Code, want)
			}
		}
	})
}

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) Close() error {
	close(p)
	return nil
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return fromLoopback{conn}, nil
	}
	return nil, net.ErrClosed
}

type fromLoopback struct{ net.Conn }

func (fromLoopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

func TestIdleConnectionsKeepNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipes, 1)
		defer Serve(listener, namesakes{}, Sites{Any: true}, slog.New(slog.DiscardHandler)).Close()
		var visitors []net.Conn
		began := time.Now()
		for range maxConnections + 1 {
			near, far := net.Pipe()
			listener <- far
			visitors = append(visitors, near)
			_, _ = io.WriteString(near, "OPTIONS / HTTP/1.1\r\nHost: gateway\r\n\r\n") // the read then fails too
			reply, err := http.ReadResponse(bufio.NewReader(near), nil)
			if err != nil {
				t.Fatal(err)
			}
			reply.Body.Close()
			synctest.Wait() // the server calls a connection idle only after its reply has gone
		}
		_, _ = io.ReadAll(visitors[0]) // until it is closed
		if took := time.Since(began); took > 0 {
			t.Errorf("the last visitor takes the place of the first after %v", took)
		}
	})
}

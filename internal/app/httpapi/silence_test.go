package httpapi

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// fallsSilent returns a client whose peer sends its comments for a while, and then neither more nor a close.
func fallsSilent(comments int) *Client {
	client := NewClient("peer", "token")
	client.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(far))
			_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\n\r\n")
			for range comments {
				time.Sleep(longestSilence)
				_, _ = io.WriteString(far, following)
			}
		}()
		return near, nil
	}
	return client
}

func TestAClientNoticesThatItsPeerHasFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		const comments = 10
		lastByte := time.Now().Add(comments * longestSilence)
		var last error
		for _, err := range fallsSilent(comments).Watch(ctx, api.Request{Query: "storm"}) {
			last = err
		}
		if took := time.Since(lastByte); !errors.Is(last, ErrUnreachable) || took < longestSilence || took > time.Minute {
			t.Errorf("a stream ends %v after its last byte, with %v", took, last)
		}
		if _, err := fallsSilent(0).Status(ctx); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a call ends with %v", err)
		}
	})
}

func admitAnyone(r *http.Request) (context.Context, func(), error) {
	return r.Context(), func() {}, nil
}

func TestAStreamTellsProxiesNotToHoldItBack(t *testing.T) {
	reply, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodHead, "/v1/search/live?q=storm", nil)
	Public(t.Context(), Config{Peer: onePage{}}, admitAnyone).ServeHTTP(reply, request)
	if reply.Header().Get("X-Accel-Buffering") != "no" {
		t.Errorf("%d, %v", reply.Code, reply.Header())
	}
}

package cli

import (
	"context"
	"net/http"
	"strings"
	"testing"
)

func TestAnInterruptedPurgeSaysThatItGoesOn(t *testing.T) {
	for _, command := range [][]string{{"delete", "--all"}, {"delete", "--import", "old"}, {"leave"}} {
		ctx, interrupt := context.WithCancel(t.Context())
		ended := make(chan struct{})
		server := servePeer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/purges" { // the peer has the order, and has not replied yet
				interrupt()
				<-ended
			}
			_, _ = w.Write([]byte("{}")) // the command may have hung up
		}))
		var output strings.Builder
		code := Run(ctx, append(command, "--yes", "--api", server.Listener.Addr().String()), nil, &output, &output)
		close(ended)
		server.Close()
		if code == exitOK || !strings.Contains(output.String(), "murmur cancel") {
			t.Errorf("%v: exit %d: %s", command, code, output.String())
		}
	}
}

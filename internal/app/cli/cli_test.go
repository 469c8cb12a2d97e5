package cli

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestOutputThatCannotBeWrittenFailsTheCommand(t *testing.T) {
	peer := servePeer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`{"secret":"s","identities":[{"name":"default","key":"k"}]}`))
	}))
	defer peer.Close()
	var stderr strings.Builder
	code := Run(t.Context(), []string{"identity", "export", "--api", peer.Listener.Addr().String()}, nil, fullDisk{}, &stderr)
	if code != exitFailed || !strings.Contains(stderr.String(), syscall.ENOSPC.Error()) {
		t.Errorf("exit %d: %s", code, &stderr)
	}
}

func TestExportMakesNoIdentity(t *testing.T) {
	peer := servePeer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`{"secret":"new","identities":[{"name":"work","key":"k"}]}`))
	}))
	defer peer.Close()
	var stdout, stderr strings.Builder
	if code := Run(t.Context(), []string{"identity", "export", "--api", peer.Listener.Addr().String()}, nil, &stdout, &stderr); code != exitFailed || stdout.Len() > 0 {
		t.Errorf("exit %d: %s%s", code, &stdout, &stderr)
	}
}

package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The script reads the folder's token, and names the port that the peer had before, which another program now has.
func TestKnownBugAScriptOnPlainHTTPGivesAwayALiveToken(t *testing.T) {
	caught := make(chan string, 1)
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		caught <- r.Header.Get("Authorization")
	}))
	defer other.Close()
	server := listenOn(t, t.TempDir(), "127.0.0.1:0")
	token, err := os.ReadFile(filepath.Join(server.dir, TokenFile))
	if err != nil {
		t.Fatal(err)
	}
	call := func(url, authorization string) int {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/status", nil)
		request.RequestURI, request.Close = "", true
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	call(other.URL, "Bearer "+strings.TrimSpace(string(token)))
	knownbug.Always(t, func() error {
		if call("http://"+server.Client().Address(), <-caught) == http.StatusOK {
			return errors.New("what the script sent to another program opens the peer's API")
		}
		return nil
	})
}

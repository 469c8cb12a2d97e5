package web_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/app/web"
)

func get(path string) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	web.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
	return reply
}

func TestEveryFileHasAContentType(t *testing.T) {
	files, err := os.ReadDir("static")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if reply := get("/" + file.Name()); reply.Code != http.StatusOK || reply.Header().Get("Content-Type") == "" {
			t.Errorf("%s: status %d, headers %v", file.Name(), reply.Code, reply.Header())
		}
	}
	if !strings.Contains(get("/").Body.String(), "<title>Murmur</title>") {
		t.Error("the root is not the page")
	}
}

func TestOtherPathsAreNotFound(t *testing.T) {
	for _, path := range []string{"/nothing.js", "/static/main.js", "/../web.go", "//", "/main.js/"} {
		if reply := get(path); reply.Code != http.StatusNotFound {
			t.Errorf("%s: status %d", path, reply.Code)
		}
	}
}

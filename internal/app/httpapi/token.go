package httpapi

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

// runPrefix tells a token that ends with its server from the lasting one of an earlier release.
const runPrefix = "run-"

// loadMetricsToken returns the one in dir. If there is none it keeps an earlier release's token, which scrapers
// have a copy of, or else makes one.
func loadMetricsToken(dir string) (string, error) {
	token, err := ReadLine(dir, metricsTokenFile)
	if token != "" {
		return token, os.Chmod(filepath.Join(dir, metricsTokenFile), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if token, _ = ReadLine(dir, TokenFile); token == "" || strings.HasPrefix(token, runPrefix) {
		token = rand.Text()
	}
	return token, WriteLine(dir, metricsTokenFile, token)
}

func (h *handler) checkToken(r *http.Request) error {
	scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	isRight := isSecret(given, h.Token) || r.URL.Path == "/metrics" && isSecret(given, h.metricsToken)
	if isRight && strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return errWrongToken
}

var errWrongToken = api.Errorf(ErrUnauthorized, "missing or wrong token: send \"Authorization: Bearer TOKEN\" "+
	"with the content of %s in the peer's folder, which is new at each start", TokenFile)

func isSecret(given, secret string) bool {
	return secret != "" && subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
}

package main

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugAClosedNetworksGatewayAnswersAProgramWithoutAnInvitation(t *testing.T) {
	t.Parallel()
	host := newUser(t, t.TempDir())
	host.startNode("--closed", "--work", "0", "--gateway", "127.0.0.1:0")
	stranger := host.awaitGateway()
	knownbug.Always(t, func() error {
		if _, err := stranger.Search(t.Context(), api.Request{Query: "storm"}); err == nil {
			return errors.New("a caller with neither a token nor the secret can search")
		}
		return nil
	})
}

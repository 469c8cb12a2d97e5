package main

import (
	"errors"
	"net/http"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// A peer is asked to prove itself only if the token comes from its folder.
func TestKnownBugAGivenTokenGoesToWhateverHasThePort(t *testing.T) {
	const token = "a-token-of-a-crashed-peer"
	other := eavesdrop(t, http.NotFoundHandler())
	cmd := newUser(t, t.TempDir()).command("status", "--api", other.Listener.Addr().String())
	cmd.Env = append(cmd.Env, "MURMUR_TOKEN="+token)
	if cmd.Run() == nil {
		t.Error("another program has passed for a peer")
	}
	knownbug.Always(t, func() error {
		if other.overheard(token) {
			return errors.New("another program was told the token")
		}
		return nil
	})
}

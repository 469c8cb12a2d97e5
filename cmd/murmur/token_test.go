package main

import (
	"net/http"
	"testing"
)

// statusWith runs a command that is given an address and a token.
func statusWith(t *testing.T, address, token string) error {
	cmd := newUser(t, t.TempDir()).command("status", "--api", address)
	cmd.Env = append(cmd.Env, "MURMUR_TOKEN="+token)
	return cmd.Run()
}

func TestAGivenTokenGoesOnlyToWhatKnowsIt(t *testing.T) {
	peer, other := sharedPeers(t)[2].Client(), eavesdrop(t, http.NotFoundHandler())
	if statusWith(t, other.Listener.Addr().String(), peer.Token()) == nil {
		t.Error("another program has passed for a peer")
	}
	if other.overheard(peer.Token()) {
		t.Error("another program was told the token")
	}
	if err := statusWith(t, peer.Address(), peer.Token()+" "); err != nil { // as pasted
		t.Errorf("the true peer: %v", err)
	}
}

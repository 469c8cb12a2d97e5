package writes_test

import (
	"crypto"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// cuttingSigner takes a peer offline as soon as there is something to sign.
type cuttingSigner struct {
	crypto.Signer
	peer *Peer
}

func (c cuttingSigner) Sign(rand io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	Offline(c.peer, true)
	return c.Signer.Sign(rand, message, opts)
}

// The page and the command name a pending write by its labels.
func TestAPendingUnfollowOfAnotherDevicesFollowHasItsLabels(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone, followed := w.Phone(), strings.Repeat("ab", 32)
		Must(App(w.Peers[0]).SetFollowed(w.Ctx, "", followed, true))
		time.Sleep(Due)
		Must(Must(api.WithSigner(phone, cuttingSigner{AppSecret, phone})).SetFollowed(w.Ctx, "", followed, false))
		pending := Must(phone.Pending(w.Ctx))
		if len(pending) != 1 || !slices.Contains(pending[0].Labels, api.FollowsLabel) {
			t.Errorf("the pending writes are %+v", pending)
		}
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		if left := Must(App(w.Peers[0]).Follows(w.Ctx, "")).Keys; len(left) > 0 {
			t.Errorf("it still follows %q", left)
		}
	})
}

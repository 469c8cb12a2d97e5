package transport

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
)

func TestPeersThatMeetAgainAgreeOnlyOnce(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		agreements := 0
		cold := Config{Cold: forgetUnless(false)}
		cold.Agree = func(_, _ peerid.ID, compute func() ([]byte, error)) ([]byte, error) {
			agreements++
			return compute()
		}
		a, b := n.start(1, cold), n.start(2, cold)
		// The writes come last: a cold peer pays for those even if it has the secret.
		for _, c := range []struct{ code, want uint8 }{{opcode.Lookup, 2}, {opcode.Write, 2 * 3}} {
			method := Method[int, int]{Code: c.code, Class: Publish}
			method.Handle(b.Endpoint, func(_ context.Context, _ peerid.Peer, i int) (int, error) { return i, nil })
			agreements = 0
			for i := range 3 {
				must(method.Call(t.Context(), a.Endpoint, b.peer, i))
			}
			if agreements != int(c.want) {
				t.Errorf("%d agreements for three calls to %s", agreements, opcode.Name(c.code))
			}
		}
	})
}

func TestKeptSecretsAreBoundedAndTheNewestStay(t *testing.T) {
	var kept keptSecrets
	id := func(i int) (id peerid.ID) {
		binary.BigEndian.PutUint64(id[:], uint64(i))
		return id
	}
	const all = 2*keptGeneration + 1
	for i := range all {
		kept.keep(&session{id: id(i), secret: pairSecret(id(i))})
	}
	for i := range all {
		if secret, ok := kept.get(id(i)); ok != (i >= keptGeneration) || ok && secret != pairSecret(id(i)) {
			t.Fatalf("secret %d is %x", i, secret)
		}
	}
}

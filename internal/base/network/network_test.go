package network

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func FuzzDecode(f *testing.F) {
	f.Add(Rules{Rate: DefaultRate, Period: DefaultPeriod, Work: DefaultWork, Public: true}.Encode())
	f.Add(Rules{}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := Decode(data); err == nil && (r.Check() != nil || !bytes.Equal(r.Encode(), data)) {
			t.Errorf("%x decodes to %+v", data, r)
		}
	})
}

func TestEveryRuleIsPartOfTheID(t *testing.T) {
	ids := map[[16]byte]bool{}
	all := []Rules{{}, {Nonce: [16]byte{1}}, {Rate: 1}, {Period: 1}, {Work: 1}, {Public: true}}
	for _, r := range all {
		ids[r.ID()] = true
	}
	if len(ids) != len(all) {
		t.Errorf("%d IDs for %d sets of rules", len(ids), len(all))
	}
}

func TestParseRate(t *testing.T) {
	if rate, period, err := ParseRate("10000/1m"); rate != 10000 || period != time.Minute || err != nil {
		t.Errorf("got %d, %v, %v", rate, period, err)
	}
	for _, bad := range []string{"", "30", "0/1m", "-1/1m", "30/0s", "30/m", "x/1m", "30/1m/2", "2000000/1m"} {
		if _, _, err := ParseRate(bad); !errors.Is(err, ErrRules) {
			t.Errorf("ParseRate(%q): %v", bad, err)
		}
	}
}

func TestPosition(t *testing.T) {
	peer := func(id byte, addr string) peerid.Peer {
		return peerid.Peer{ID: peerid.ID{id}, Addr: netip.MustParseAddrPort(addr)}
	}
	for _, c := range []struct {
		a, b            peerid.Peer
		private, public bool // whether they share a place
	}{
		{peer(1, "192.0.2.1:1"), peer(2, "192.0.2.200:2"), false, true},
		{peer(1, "192.0.2.1:1"), peer(1, "198.51.100.1:1"), true, false},
		{peer(1, "192.0.2.1:1"), peer(2, "[::ffff:192.0.2.9]:1"), false, true},
		{peer(1, "[2001:db8:1:2::1]:1"), peer(2, "[2001:db8:1:3::1]:1"), false, true},
		{peer(1, "[2001:db8:1::1]:1"), peer(2, "[2001:db8:2::1]:1"), false, false},
	} {
		for public, want := range map[bool]bool{false: c.private, true: c.public} {
			if r := (Rules{Public: public}); (r.Position(c.a) == r.Position(c.b)) != want {
				t.Errorf("%v and %v, public %v: want shared = %v", c.a, c.b, public, want)
			}
		}
	}
}

func TestNewKey(t *testing.T) {
	key, err := NewKey(t.Context(), rand.NewChaCha8([32]byte{}), 8)
	if err != nil || !HasWork(key[32:], 8) || HasWork(key[32:], MaxWork) {
		t.Errorf("key %x, error %v", key, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := NewKey(ctx, rand.NewChaCha8([32]byte{}), MaxWork); !errors.Is(err, context.Canceled) {
		t.Errorf("after cancelling: %v", err)
	}
}

func TestVerify(t *testing.T) {
	key, msg := ed25519.NewKeyFromSeed(make([]byte, 32)), []byte("storm")
	sig := ed25519.Sign(key, msg)
	if !Verify(key[32:], msg, sig) || Verify(key[32:], msg[1:], sig) || Verify(key[33:], msg, sig) || Verify(key[32:], msg, sig[1:]) {
		t.Error("wrong verdict on an ordinary key")
	}

	// The neutral point as key and as R, with S = 0, fits every message.
	neutral := append([]byte{1}, make([]byte, 31)...)
	wrapped := append(append([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f) // y = p+1
	universal := append(bytes.Clone(neutral), make([]byte, 32)...)
	for _, pub := range [][]byte{neutral, wrapped} {
		if !ed25519.Verify(pub, msg, universal) || Verify(pub, msg, universal) {
			t.Errorf("key %x: only the standard library should accept it", pub)
		}
	}
}

func TestOnlyRoutedAddressesArePublic(t *testing.T) {
	for addr, want := range map[string]bool{
		"198.20.0.1": true, "2a00::1": true, "::ffff:100.128.0.1": true,
		"10.0.0.1": false, "100.127.0.1": false, "192.0.2.2": false, "198.19.0.1": false, "fd00::2": false, "127.0.0.1": false,
	} {
		if IsPublic(netip.MustParseAddr(addr)) != want {
			t.Errorf("%s should be public: %t", addr, want)
		}
	}
}

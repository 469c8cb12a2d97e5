package node

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/network"
)

func TestAGoodSignatureIsCheckedOnceAndVouchesForNothingElse(t *testing.T) {
	checks := 0
	good := &goodSignatures{check: func(key, message, signature []byte) bool {
		checks++
		return network.Verify(key, message, signature)
	}}
	key, secret, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	message := []byte("storm")
	signature := ed25519.Sign(secret, message)
	for range 2 {
		if !good.verify(key, message, signature) || checks != 1 {
			t.Fatalf("a good signature was refused, or checked %d times", checks)
		}
	}
	for name, forged := range map[string][3][]byte{
		"another key":         {other, message, signature},
		"another message":     {key, []byte("calm"), signature},
		"another signature":   {key, message, ed25519.Sign(secret, []byte("calm"))},
		"the same bytes, cut": {key, message[1:], slices.Concat(signature, message[:1])},
	} {
		for range 2 {
			if good.verify(forged[0], forged[1], forged[2]) {
				t.Errorf("%s passed", name)
			}
		}
	}
}

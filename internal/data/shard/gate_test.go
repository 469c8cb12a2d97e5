package shard

import (
	"testing"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestOnlyASecondClaimOnTheSlotIsARival(t *testing.T) {
	v := &posting.Verifier{Network: alice.Network, Signature: network.Verify}
	slot := posting.Slot{Period: 5, Number: 2}
	claim, rival := must(alice.Claim(slot, posting.Sum{1})), must(alice.Claim(slot, posting.Sum{2}))
	if !Rivals(v, claim, rival.Raw) {
		t.Error("a rival is not recognised")
	}
	for name, raw := range map[string][]byte{
		"the claim itself": claim.Raw,
		"another slot":     must(alice.Claim(posting.Slot{Period: 5, Number: 3}, posting.Sum{2})).Raw,
		"another period":   must(alice.Claim(posting.Slot{Period: 6, Number: 2}, posting.Sum{2})).Raw,
		"another author":   must(bob.Claim(slot, posting.Sum{2})).Raw,
		"no signature":     rival.Unsigned(),
		"a post":           must(alice.Post(noon, "storm")).Raw,
		"nothing":          nil,
	} {
		if Rivals(v, claim, raw) {
			t.Errorf("%s passes for a rival", name)
		}
	}
}

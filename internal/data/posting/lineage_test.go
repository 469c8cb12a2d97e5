package posting

import (
	"crypto/ed25519"
	"testing"
	"time"
)

func TestAnIDKeepsItsTimeAuthorAndEpochInAnotherLineage(t *testing.T) {
	author, lineage := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, Lineage{1, 2, 3, 4, 5, 6, 7}
	for _, epoch := range []uint16{0, 1, MaxEpoch} {
		post, err := author.InEpoch(epoch).Post(time.Unix(1000, 0), "ferry")
		if err != nil {
			t.Fatal(err)
		}
		id := post.ID.WithLineage(lineage)
		if id.Lineage() != lineage || id.Epoch() != epoch || !id.By(author.Key()) || id.Order() != post.ID.Order() {
			t.Errorf("in epoch %d, %x has become %x", epoch, post.ID[:], id[:])
		}
	}
}

package posting

import (
	"crypto/ed25519"
	"testing"
	"time"
)

func TestAnExemptPostKeepsItsIDAndPassesItsMarkToItsEdits(t *testing.T) {
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	purge := PurgeID(author.Key(), 1, 2e6, false)
	for _, signer := range []Signer{author, author.AsBeforeFormatFour(), author.WithPayload([]byte{1})} {
		post, _ := signer.Post(time.Unix(1, 0), "ferry")
		exempt, err := author.Exempt(post)
		if err != nil || exempt.ID != post.ID || exempt.Sum != post.Sum || exempt.TextRules != TextRules {
			t.Fatalf("%+v has become %+v: %v", post, exempt, err)
		}
		edit, _ := author.Edit(exempt, time.Unix(3, 0), "tram")
		if post.IsExemptFrom(purge) || !exempt.IsExemptFrom(purge) || !edit.IsExemptFrom(purge) {
			t.Error("the wrong versions are exempt")
		}
	}
}

package posting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/base/network"
)

const appWork = 10

// bobForAlice is Bob as the delegate of Alice, whose key has no work.
func bobForAlice() Signer {
	key, delegate := alice.Key(), bob
	delegate.For = &Principal{Key: key, Nonce: must(network.FindNonce(context.Background(), key[:], appWork))}
	delegate.For.Permit = ed25519.Sign(alice.Secret, delegate.PermitBytes())
	return delegate
}

func signedBy(author Signer, blank *Record) *Record {
	signed := blank.Signed(testNetwork)
	return must(Assemble(testNetwork, signed, ed25519.Sign(author.Secret, signed)))
}

func formatTwoSamples() []*Record {
	delegate := bobForAlice().WithPayload([]byte("reply to 7"))
	post := signedBy(alice, must(delegate.AsBeforeFormatFour().Post(noon, "A #storm over Zürich")))
	return []*Record{
		post,
		signedBy(alice, must(delegate.Tombstone(post.ID))),
		signedBy(alice, must(delegate.Profile(7, "Alice", "Alice A.", "Watches clouds."))),
		must(delegate.Claim(Slot{Period: 29455920, Number: 3}, post.Sum)),
	}
}

func verifierWithWork() *Verifier {
	v := verifierAt(noon)
	v.Work = appWork
	return v
}

func TestFormatTwoStaysAsItIs(t *testing.T) {
	var got strings.Builder
	for i, r := range formatTwoSamples() {
		fmt.Fprintf(&got, "id     %s\nrecord %x\n\n", r.ID, r.Raw)
		if _, err := verifierWithWork().Open(r.Raw); err != nil || r.Kind != samples()[i].Kind || r.Text != samples()[i].Text || r.Nonce == 0 {
			t.Errorf("record %d opens as %+v, %v", i, r, err)
		}
	}
	if got.String() != string(must(os.ReadFile("testdata/records2.txt"))) {
		t.Fatalf("the records differ from testdata/records2.txt:\n%s", &got)
	}
}

func TestNoAlteredRecordOfFormatTwoOpens(t *testing.T) {
	expectNoAlteredRecordOpens(t, verifierWithWork(), formatTwoSamples())
}

func TestADelegateCanOnlyClaimAndOnlyWithAPermit(t *testing.T) {
	delegate, stranger, unpaid := bobForAlice(), signerOf(3), bobForAlice()
	stranger.For, unpaid.For.Nonce = delegate.For, delegate.For.Nonce-1
	delegatesKey := bob.Key()
	asPayload := delegate.WithPayload(append(delegatesKey[:], delegate.For.Permit...))
	for name, r := range map[string]*Record{
		"a post":                    signedBy(bob, must(delegate.Post(noon, "storm"))),
		"a post with the permit":    signedBy(bob, must(asPayload.Post(noon, "storm"))),
		"a tombstone":               signedBy(bob, must(delegate.Tombstone(samples()[0].ID))),
		"another delegate's permit": must(stranger.Claim(Slot{}, Sum{})),
		"a nonce without the work":  signedBy(alice, must(unpaid.Post(noon, "storm"))),
	} {
		if err := verifierWithWork().Verify(r); !errors.Is(err, ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := Assemble(testNetwork, delegate.PermitBytes(), delegate.For.Permit); !errors.Is(err, ErrMalformed) {
		t.Errorf("a permit as a record: %v", err)
	}
}

// Otherwise an author could make any number of versions of a tombstone, which are admitted for free.
func TestAKeyWithWorkTakesNoNonce(t *testing.T) {
	if err := verifierAt(noon).Verify(formatTwoSamples()[1]); !errors.Is(err, ErrForged) {
		t.Errorf("got %v", err)
	}
}

func TestAPayloadIsPartOfItsPost(t *testing.T) {
	payload := bytes.Repeat([]byte{0xff}, MaxPayload)
	post := must(verifierAt(noon).Open(must(alice.WithPayload(payload).Post(noon, "storm")).Raw))
	plain := must(alice.WithPayload([]byte{}).Post(noon, "storm"))
	if !bytes.Equal(post.Payload, payload) || post.ID == plain.ID || plain.ID != must(alice.Post(noon, "storm")).ID {
		t.Errorf("with a payload %+v, without %+v", post, plain)
	}
	if _, err := alice.WithPayload(append(payload, 0)).Post(noon, "storm"); !errors.Is(err, ErrMalformed) {
		t.Errorf("past the limit: %v", err)
	}
}

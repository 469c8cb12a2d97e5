package posting

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
)

func versionsOfAPost(t *testing.T) (ascending []*Record, v *Verifier) {
	t.Helper()
	must := func(r *Record, err error) *Record {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	at := time.Unix(1_700_000_000, 0)
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	post := must(author.InEpoch(3).WithLabels([]string{"lang:en"}).WithPayload([]byte("app")).Post(at, "nine"))
	first := must(author.Edit(post, at.Add(time.Hour), "ten"))
	second := must(author.Edit(first, at, "noon")) // by a device whose clock is behind
	tombstone := must(author.Tombstone(post.ID))
	v = &Verifier{Now: func() time.Time { return at.Add(2 * time.Hour) }, Signature: network.Verify}
	return []*Record{post, first.Retraction(), first, second.Retraction(), second, tombstone.Unfinished(), tombstone}, v
}

func TestThePostsVersionsHaveOneOrderAndOneID(t *testing.T) {
	versions, verifier := versionsOfAPost(t)
	for i, a := range versions {
		if _, err := verifier.Open(a.Raw); err != nil || a.ID != versions[0].ID || SumOf(a.Raw) != a.Sum {
			t.Errorf("version %d is %+v: %v", i, a, err)
		}
		if a.IsEdit() && (a.Labels[0] != "lang:en" || string(a.Payload) != "app") {
			t.Errorf("version %d has lost its labels or payload", i)
		}
		for j, b := range versions {
			if a.Supersedes(b) != (i > j) {
				t.Errorf("version %d supersedes %d: %v", i, j, i <= j)
			}
		}
	}
}

func TestNoDamagedEditOrRetractionOpens(t *testing.T) {
	versions, verifier := versionsOfAPost(t)
	for _, r := range versions[1:3] {
		for i := range r.Raw {
			flipped := bytes.Clone(r.Raw)
			flipped[i] ^= 0x10
			for _, raw := range [][]byte{flipped, r.Raw[:i]} {
				if _, err := verifier.Open(raw); err == nil {
					t.Fatalf("it opens with byte %d damaged", i)
				}
			}
		}
	}
}

func TestAnEditThatIsShownUnsignedRetractsNothing(t *testing.T) {
	versions, verifier := versionsOfAPost(t)
	shown, err := Parse(versions[2].Unsigned())
	if err != nil || shown.Sum != versions[2].Sum || verifier.Verify(shown.Retraction()) == nil {
		t.Errorf("it is %+v: %v", shown, err)
	}
}

func TestAnEditKeepsItsDateAsAGuess(t *testing.T) {
	versions, verifier := versionsOfAPost(t)
	edit, next := versions[2], versions[4]
	guess, err := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}.AsGuess(edit)
	if err != nil || verifier.Verify(guess) != nil {
		t.Fatal("the guess is no valid record:", err)
	}
	if edit.Revision.IsGuess() || !guess.Revision.IsGuess() || guess.Text != edit.Text ||
		!guess.Revision.Time().Equal(edit.Revision.Time()) || !next.Supersedes(guess) {
		t.Errorf("%+v has become %+v", edit, guess)
	}
}

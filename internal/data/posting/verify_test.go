package posting

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
)

func verifierAt(now time.Time) *Verifier {
	return &Verifier{Network: testNetwork, Now: func() time.Time { return now }, Signature: network.Verify}
}

func TestNoAlteredRecordOpens(t *testing.T) {
	expectNoAlteredRecordOpens(t, verifierAt(noon), samples())
}

func expectNoAlteredRecordOpens(t *testing.T, v *Verifier, records []*Record) {
	for _, r := range records {
		for i := range r.Raw {
			flipped := bytes.Clone(r.Raw)
			flipped[i] ^= 1 << (i % 8)
			for how, raw := range map[string][]byte{"flipped": flipped, "cut": r.Raw[:i]} {
				if _, err := v.Open(raw); err == nil {
					t.Errorf("kind %#x opens when %s at byte %d", r.Kind, how, i)
				}
			}
		}
		for how, raw := range map[string][]byte{"extended": append(bytes.Clone(r.Raw), 'x'), "unsigned": r.Unsigned()} {
			if _, err := v.Open(raw); err == nil {
				t.Errorf("kind %#x opens when %s", r.Kind, how)
			}
		}
	}
}

func TestRecordsCountOnlyOnTheirNetwork(t *testing.T) {
	v := verifierAt(noon)
	v.Network[15]++
	for _, r := range samples() {
		if err := v.Verify(r); !errors.Is(err, ErrForged) {
			t.Errorf("kind %#x: %v", r.Kind, err)
		}
	}
}

func TestAuthorsNeedTheNetworksWork(t *testing.T) {
	v, accepted := verifierAt(noon), 0
	v.Work = 2
	const authors = 40
	for seed := range byte(authors) {
		post := must(signerOf(seed).Post(noon, "storm"))
		if err := v.Verify(post); (err == nil) != network.HasWork(post.Author[:], v.Work) {
			t.Errorf("author %v: %v", post.Author, err)
		} else if err == nil {
			accepted++
		}
	}
	if accepted == 0 || accepted == authors {
		t.Errorf("%d of %d keys have two bits of work", accepted, authors)
	}
}

// With the neutral point as its key and its R, and an S of zero, one signature fits every message.
func TestKeyOfSmallOrderIsRefused(t *testing.T) {
	raw := samples()[0].Unsigned()
	neutral := Key{1}
	copy(raw, neutral[:])
	copy(raw[signatureSize+1:], neutral[:])
	r := must(Parse(raw))
	if !ed25519.Verify(r.Author[:], r.Signed(testNetwork), r.Signature()) {
		t.Fatal("the standard library alone refuses this, so it tests nothing")
	}
	if err := verifierAt(noon).Verify(r); !errors.Is(err, ErrForged) {
		t.Errorf("got %v", err)
	}
}

func TestFutureDatesAreRefused(t *testing.T) {
	for _, r := range samples()[:2] {
		if err := verifierAt(noon.Add(-ClockSlack)).Verify(r); err != nil {
			t.Errorf("kind %#x within the slack: %v", r.Kind, err)
		}
		if err := verifierAt(noon.Add(-ClockSlack - time.Microsecond)).Verify(r); !errors.Is(err, ErrFuture) {
			t.Errorf("kind %#x beyond the slack: %v", r.Kind, err)
		}
	}
}

func TestOnlyTheAuthorCanDelete(t *testing.T) {
	if _, err := bob.Tombstone(samples()[0].ID); !errors.Is(err, ErrMalformed) {
		t.Errorf("a tombstone for another's post: %v", err)
	}
}

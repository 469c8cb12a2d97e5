package posting

import (
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
)

// ClockSlack is how far ahead of a peer's clock a post may be dated.
const ClockSlack = 2 * time.Second

// Reasons to refuse a well-formed record.
var (
	ErrForged = errors.New("the record lacks a valid signature or proof of work for this network")
	ErrFuture = errors.New("the post is dated in the future")
)

// Verifier is the one rule by which replicas and readers accept records.
type Verifier struct {
	Network [16]byte
	Work    int
	Now     func() time.Time
	// Signature is network.Verify, or a stand-in with the same results.
	Signature func(key, message, signature []byte) bool
}

// Verify checks a record, cheapest test first.
func (v *Verifier) Verify(r *Record) error {
	dated := max(r.ID.Order(), r.Revision.order())
	if (r.Kind == Post || r.Kind == Tombstone) && dated > OrderAt(v.Now().Add(ClockSlack)) {
		return ErrFuture
	}
	if r.Parts != nil {
		return v.verifyParts(r)
	}
	if !network.ProvesWork(r.Author[:], r.Nonce, v.Work) {
		return ErrForged
	}
	if r.Kind == Card {
		return nil
	}
	signer := r.Author
	if r.permit != nil {
		signer = Key(r.permit)
		if !v.Signature(r.Author[:], permitBytes(v.Network, r.Author, signer), r.permit[len(signer):]) {
			return ErrForged
		}
	}
	if !v.Signature(signer[:], r.Signed(v.Network), r.Signature()) {
		return ErrForged
	}
	if r.IsEdit() {
		return v.Verify(r.Retraction())
	}
	return nil
}

// Open parses and verifies a record.
func (v *Verifier) Open(raw []byte) (*Record, error) {
	r, err := Parse(raw)
	if err != nil {
		return nil, err
	}
	return r, v.Verify(r)
}

// Endorser returns the author for whom Endorse has signed a sum.
func (v *Verifier) Endorser(endorsement []byte, sum Sum) (author Key, signed bool) {
	claim, err := v.Open(endorsement)
	if err != nil {
		return author, false
	}
	return claim.Author, claim.Kind == Claim && claim.ID == SlotID(Slot{}, sum)
}

package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// AdmissionFor returns the empty admission whose message a verdict's signature covers, or nil.
func AdmissionFor(verdict Verdict, period uint64, claim *posting.Record) *Admission {
	switch {
	case verdict == SignedFree || verdict == Recalled:
		return &Admission{Slot: posting.Slot{Period: period, Number: FreeSlot}, Checked: true}
	case claim != nil && (verdict == Signed || verdict == SignedChecked):
		return &Admission{Slot: claim.ID.Slot(), Checked: verdict == SignedChecked}
	}
	return nil
}

// Proven checks the signature or record that a ruling rests on, so that no replica's bare word burns a slot.
func (r *Ruling) Proven(v *posting.Verifier, from peerid.ID, asked *Admit, record, claim *posting.Record) bool {
	switch r.Verdict {
	case Signed, SignedChecked, SignedFree, Recalled:
		a := AdmissionFor(r.Verdict, asked.Period, claim)
		if a == nil || !v.Signature(from[:], a.Message(v.Network, record), r.Signature) {
			return false
		}
		if plain, ok := r.AsPlain(); ok && !plain.Proven(v, from, asked, record, claim) {
			return false
		}
		if r.Verdict == SignedFree && (claim != nil) != (record.Kind == posting.Post || record.Kind == posting.Claim) ||
			r.Verdict == Recalled && (claim != nil || record.Kind != posting.Tombstone) {
			return false // no replica would take it from there
		}
		if len(r.Other) == 0 {
			return true
		}
		former, err := v.Open(r.Other)
		return err == nil && former.ID == record.ID && former.Author == record.Author && record.Supersedes(former)
	case Taken, Full, Wait:
		return claim != nil && shard.Rivals(v, claim, r.Other)
	case Held:
		held, err := v.Open(r.Other)
		return err == nil && held.Sum == record.Sum && record.Kind == posting.Post && !asked.Anew
	case Superseded:
		later, err := v.Open(r.Other)
		if err != nil || later.Author != record.Author {
			return false
		}
		if later.Kind == posting.Tombstone && record.Kind == posting.Post && asked.IsStoppedBy(later.ID, record) {
			return true
		}
		return later.ID == record.ID && later.Kind != posting.Claim && later.Supersedes(record)
	}
	return r.Verdict < verdicts
}

// AsPlain returns the unchecked ruling that a checked one includes.
func (r *Ruling) AsPlain() (Ruling, bool) {
	return Ruling{Verdict: Signed, Signature: r.Plain}, r.Verdict == SignedChecked && len(r.Plain) > 0
}

// PutsOff reports whether the ruling sends a writer away with no proof and nothing else to try.
func (r Ruling) PutsOff() bool { return r.Verdict == WrongPeriod || r.Verdict == Rationed }

package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Most holders refer to the very posts that another sends. So one that is short of upload abridges its references:
// each run of them travels as one, which only a reader who has been told the run can expand. To any other it is a
// reference to a post that nobody has sent, and that reader asks the holder for its records.

// runLength is the number of references in a run.
const runLength = 5

// Salt is a reader's random number for one read. Without it an author could make two runs that travel alike.
type Salt uint32

func (s Salt) refTo(run Refs) Ref {
	hashed := binary.BigEndian.AppendUint32(make([]byte, 0, 4+runLength*len(Ref{})), uint32(s))
	for _, ref := range run {
		hashed = append(hashed, ref[:]...)
	}
	ref, sum := run[0], sha256.Sum256(hashed)
	copy(ref[8:], sum[:])
	return ref
}

// Abridge leaves whole the references that another holder's page may lack: those above the settled order, and the
// last few, since a page that has more new posts ends sooner.
func (s Salt) Abridge(refs Refs, settled uint64) Refs {
	start := slices.IndexFunc(refs, func(r Ref) bool { return r.Order() <= settled })
	if start < 0 {
		return refs
	}
	abridged, rest := slices.Clone(refs[:start]), refs[start:]
	for kept := 2 + start/4; len(rest) >= runLength+kept; rest = rest[runLength:] {
		abridged = append(abridged, s.refTo(rest[:runLength]))
	}
	return append(abridged, rest...)
}

// Runs are those that a reader can expand, by the references that stand for them.
type Runs map[Ref]Refs

// Learn adds every run of a page's references, which are listed newest first.
func (r Runs) Learn(s Salt, refs Refs) {
	for ; len(refs) >= runLength; refs = refs[1:] {
		r[s.refTo(refs[:runLength])] = refs[:runLength]
	}
}

// Expand reverses Abridge as far as it can, unless that makes more references than a page can have.
// A liar's runs may stand for runs.
func (r Runs) Expand(refs Refs, most int) Refs {
	if !slices.ContainsFunc(refs, func(ref Ref) bool { return r[ref] != nil }) {
		return refs
	}
	var expanded Refs
	for _, ref := range refs {
		if run := r[ref]; run != nil {
			expanded = append(expanded, run...)
		} else {
			expanded = append(expanded, ref)
		}
	}
	if len(expanded) > most {
		return refs
	}
	return expanded
}

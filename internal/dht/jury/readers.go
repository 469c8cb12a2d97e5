package jury

import "github.com/murmur-search/murmur/internal/base/peerid"

// Readers are the members that a juror asks in turn whether a replica hides a post. The replica signs no
// page, so that it cannot tell for whom they read, and any of them may be lying.
type Readers struct {
	all      []peerid.Peer
	needed   int
	asked    int
	accusing map[peerid.ID]bool
}

// NewReaders takes members in a random order, and the size of the replica's jury.
func NewReaders(members []peerid.Peer, jurors int) *Readers {
	return &Readers{all: members, needed: Needed(jurors), accusing: map[peerid.ID]bool{}}
}

// Next returns the reader to ask, unless they are too few to convict.
func (r *Readers) Next() (reader peerid.Peer, ok bool) {
	if len(r.all) < r.needed {
		return reader, false
	}
	r.asked++
	return r.all[r.asked%len(r.all)], true
}

// Accuses notes that a reader has not been shown the post.
func (r *Readers) Accuses(reader peerid.ID) { r.accusing[reader] = true }

// TooFew reports whether a verdict would rest on fewer readers than a ban takes jurors.
func (r *Readers) TooFew() bool { return len(r.accusing) > 0 && len(r.accusing) < r.needed }

package history

import (
	"encoding/gob"
	"fmt"
	"io"
	"sync"
)

// frameEntries is how many entries wait for a write, and so the most that a
// crash can lose since the last Flush.
const frameEntries = 256

// Recorder streams a history to a writer. It is safe for concurrent use, and
// has no goroutine or timer, so it works in virtual time.
type Recorder struct {
	mu       sync.Mutex
	out      *gob.Encoder
	err      error
	next     frame
	waiting  int
	posts    dictionary[digest, *Post]
	profiles dictionary[digest, *Profile]
	peerIDs  dictionary[string, string]
}

// NewRecorder starts the history of run on w, which needs no buffering.
func NewRecorder(w io.Writer, run Run) *Recorder {
	r := &Recorder{out: gob.NewEncoder(w), next: frame{Format: format, Run: &run}}
	r.posts.key, r.profiles.key = postDigest, profileDigest
	r.peerIDs.key = func(id string) string { return id }
	r.write()
	return r
}

// Add records entries, in any order. The caller must not change what they point
// to afterwards. A failure to write is reported by Flush and Close.
func (r *Recorder) Add(entries ...Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range entries {
		e.addTo(&r.next.Entries)
		r.waiting++
		if takesAway(e) || r.waiting >= frameEntries {
			r.write()
		}
	}
}

// takesAway reports whether something would look lost if a crash hid the entry.
func takesAway(e Entry) bool {
	switch e.(type) {
	case Delete, Edit, Follow:
		return true
	}
	return false
}

// Flush writes out what was added so far.
func (r *Recorder) Flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting > 0 {
		r.write()
	}
	return r.err
}

// Close marks the history as whole: every request that was sent must have been
// added. It does not close the writer.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next.End = true
	r.write()
	return r.err
}

func (r *Recorder) write() {
	f := r.next
	r.next, r.waiting = frame{}, 0
	if r.err != nil {
		return
	}
	f.Entries.walk(
		func(l *[]*Post) { r.posts.strip(l, &f.Posts, &f.Refs) },
		func(l *[]*Profile) { r.profiles.strip(l, &f.Profiles, &f.Refs) },
		func(l *[]string) { r.peerIDs.strip(l, &f.PeerIDs, &f.Refs) },
	)
	if err := r.out.Encode(&f); err != nil {
		r.err = fmt.Errorf("writing the history: %w", err)
	}
}

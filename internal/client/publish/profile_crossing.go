package publish

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// No peer can sign the third version when two of an app's changes cross. So the one that is shown the other's tells its
// app that it was overtaken, and the edit that the app then prepares has the changes of both.

// undone are the fields of an earlier version that an app's edit has displaced unknowingly.
type undone struct {
	by      posting.Sum
	earlier *posting.Record
	fields  Fields
}

// noteCrossing takes in the versions that a step of an app's profile has met.
func (j *job) noteCrossing(r report) report {
	own, base := j.record, j.base()
	if !j.Awaited || j.subject != own {
		return r
	}
	for _, other := range r.met {
		if !rivals(own, other) {
			continue
		}
		if other.Supersedes(own) && !other.IsRemoval() && differing(own, other)&^differing(base, other) != 0 {
			j.overtaken = true
		}
		lost := footing{base: base, kept: allFields}.lost(own, other)
		if lost == 0 || !j.Builds {
			continue
		}
		if j.refuse(api.ErrOvertaken); !j.inOutbox.Load() {
			_, _ = j.See([]*posting.Record{other}) // or else the next prepare reads it
			return report{err: errAgain}
		}
		j.undone.Add(own.Author, undone{own.Sum, other, lost})
	}
	return r
}

// Mended returns the fields of a version, with any that it has undone unknowingly put back.
// An app's edit that has crossed a removal stands, since the app signs only what it has asked for.
func (p *Publisher) Mended(profile *posting.Record) (_ api.ProfileDraft, differs bool) {
	if u, ok := p.undone.Peek(profile.Author); ok && u.by == profile.Sum && !u.earlier.IsRemoval() {
		return merge(draftOf(profile), u.fields, draftOf(u.earlier)), true
	}
	return draftOf(profile), false
}

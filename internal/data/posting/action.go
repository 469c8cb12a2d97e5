package posting

// Action is what a record does to its author's posts. Kind says only how it is laid out: an edit has the layout of a
// post, and a retraction or a cutoff that of a tombstone.
//
// Code that treats them differently switches over the action. The linter demands that it names all five.
type Action uint8

const (
	// NoAction is that of a profile, a claim or a card.
	NoAction Action = iota
	// Original is a post's first version, which displaces nothing.
	Original
	// Edit is a later version, which displaces the earlier ones.
	Edit
	// Delete ends every version of one post.
	Delete
	// Retraction stands for an edit under a term that the edit has dropped. The post lives on.
	Retraction
	// Cutoff concerns no one post: it is a purge's record, or a note.
	Cutoff
)

// Action returns what the record does.
func (r *Record) Action() Action {
	switch revised := r.Revision != (Revision{}); {
	case r.Kind == Post && revised:
		return Edit
	case r.Kind == Post:
		return Original
	case r.Kind != Tombstone:
		return NoAction
	case revised:
		return Retraction
	case r.ID.IsCutoff():
		return Cutoff
	}
	return Delete
}

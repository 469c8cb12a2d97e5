package cli

import (
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
)

// An archive's edit replaces a post with one of another id. In Murmur's own exports only their marks link the two.

func markAndTimes(row archive.Record) api.Post {
	return api.Post{Time: row.Time, Edited: row.Native.Edited, Payload: row.Native.Payload}
}

// isReplacedBy reports whether a post is an older version of another at their source, and has not been corrected since.
func isReplacedBy(post, later api.Post) bool {
	mark, hasMark := source.Parse(post.Payload)
	its, marked := source.Parse(later.Payload)
	return hasMark && marked && mark.ID == its.ID && mayShareASecond(post.Time, later.Time) &&
		max(mark.Edited, post.Edited.Unix()) < its.Edited
}

// supersede reports whether the file has a later version of a row, as one does that joins two exports.
func (rows *exportedRows) supersede(row archive.Record) bool {
	isLater := func(other api.Post) bool { return isReplacedBy(markAndTimes(row), other) }
	return slices.ContainsFunc(rows.editedAtSource[minuteOf(row.Time)], isLater)
}

// archivesVersion finds a post that another archive has made of a row's source. One that the file has too may be
// another post, since all those of a service without ids have one mark.
func (rows *exportedRows) archivesVersion(there []api.Post, row archive.Record) (_ api.Post, found bool) {
	own := markAndTimes(row)
	for _, other := range there {
		if isReplacedBy(other, own) || mayShareASource(own, other) && !rows.accountFor(other) {
			return other, true
		}
	}
	return api.Post{}, false
}

// mayShareASource reports whether an import can have replaced one of two posts with the other.
func mayShareASource(a, b api.Post) bool {
	ofA, aIsMarked := source.Parse(a.Payload)
	ofB, bIsMarked := source.Parse(b.Payload)
	isOneSecond := a.Time.Unix() == b.Time.Unix()
	if aIsMarked && bIsMarked {
		return ofA.ID == ofB.ID && (isOneSecond || ofA.Edited != ofB.Edited && mayShareASecond(a.Time, b.Time))
	}
	// With --newest, an edit replaces a post that has no mark.
	return isOneSecond &&
		(aIsMarked && ofA.Edited > 0 && len(b.Payload) == 0 || bIsMarked && ofB.Edited > 0 && len(a.Payload) == 0)
}

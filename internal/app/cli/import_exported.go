package cli

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/source"
)

// A line of Murmur's own export is known by its id. Its copy under another key or date has the id's lineage if the
// line is edited, and otherwise an id that follows from its text.

// exportedRows tell which of the network's posts an export accounts for.
type exportedRows struct {
	families map[archive.Fingerprint][]member
	// editedAtSource has the rows whose marks name an edit, by their minute.
	editedAtSource map[int64][]api.Post
	// named are the ids of their author's own posts that rows name.
	named map[string]bool
	joins joins
	// repeated are the rows that another export in the file has under another id.
	repeated map[archive.Fingerprint]bool
}

// idOf returns the zero ID for a line that has none.
func idOf(encoded string) posting.ID {
	id, _ := posting.ParseID(encoded)
	return id
}

// content stands for all that makes a post's first version, whatever ids its parents have got.
func content(text string, at time.Time, labels []string, payload []byte) archive.Fingerprint {
	native := &archive.Native{Labels: roughLabels(labels), Payload: payload}
	return archive.Record{Text: text, Time: at, Native: native}.Fingerprint()
}

func (rows *exportedRows) add(row archive.Record) {
	if rows.families == nil {
		rows.families = map[archive.Fingerprint][]member{}
		rows.editedAtSource, rows.named = map[int64][]api.Post{}, map[string]bool{}
	}
	for _, id := range ownPostsIn(row) {
		rows.named[id] = true
	}
	if mark, hasMark := source.Parse(row.Native.Payload); hasMark && mark.Edited > 0 {
		rows.editedAtSource[minuteOf(row.Time)] = append(rows.editedAtSource[minuteOf(row.Time)], markAndTimes(row))
	}
	post := asPost(row)
	family := familyOf(post)
	rows.families[family] = append(rows.families[family], memberOf(post))
	rows.joins.add(family, row)
}

// accountFor reports whether a post has the lineage or the text of a row of its family.
func (rows *exportedRows) accountFor(post api.Post) bool {
	its := memberOf(post)
	return slices.ContainsFunc(rows.families[familyOf(post)], func(row member) bool {
		return row.lineage == its.lineage || !its.isEdited() && row.text == its.text
	})
}

// planNative keeps a post that is there already out of the import, or taking that back would delete the original.
func (s *survey) planNative(row archive.Record, there []api.Post) plan {
	if s.exported.repeated[row.Fingerprint()] {
		return plan{leftOut: archive.Repeated}
	}
	copies := slices.DeleteFunc(slices.Clone(there), func(other api.Post) bool {
		isEqual := other.Text == row.Text && other.Edited.IsZero() && row.Native.Edited.IsZero()
		return !s.restores || !isEqual || familyOf(other) != familyOf(asPost(row))
	})
	switch other, found := s.exported.versionAmong(there, row); {
	case found && other.Time.After(row.Time) && slices.ContainsFunc(copies, hasID(other.ID)):
		return plan{draft: offerOf(other), copies: copies} // an earlier run has restored it
	case found && other.Text == row.Text:
		return yieldTo(other, alreadyThere)
	case found:
		return yieldTo(other, otherVersion)
	case s.exported.supersede(row):
		return plan{leftOut: archive.Superseded}
	}
	if other, found := s.exported.archivesVersion(there, row); found {
		return yieldTo(other, otherVersion)
	}
	_, isFollow := row.Followed()
	return plan{copies: copies, draft: api.Draft{
		Text: row.Text, Time: row.Time, Labels: row.Native.Labels, Payload: row.Native.Payload,
		UnlessDeleted: isFollow || s.heedsItsTime(row), EditOf: api.EditedAs(row.Native.ID, row.Native.Edited),
		ExportedAs: row.Native.ID,
	}}
}

func hasID(id string) func(api.Post) bool {
	return func(post api.Post) bool { return post.ID == id }
}

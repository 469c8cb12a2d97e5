package cli

import (
	"maps"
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
	lineages map[posting.Lineage]bool
	// unedited has the orders of equal rows. Its key leaves out the microseconds, which a restore changes.
	unedited map[archive.Fingerprint][]uint64
	// editedAtSource has the rows whose marks name an edit, by their minute.
	editedAtSource map[int64][]api.Post
	// named are the ids of their author's own posts that rows name.
	named map[string]bool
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
	if rows.lineages == nil {
		rows.lineages, rows.unedited = map[posting.Lineage]bool{}, map[archive.Fingerprint][]uint64{}
		rows.editedAtSource, rows.named = map[int64][]api.Post{}, map[string]bool{}
	}
	for _, id := range ownPostsIn(row) {
		rows.named[id] = true
	}
	if mark, hasMark := source.Parse(row.Native.Payload); hasMark && mark.Edited > 0 {
		rows.editedAtSource[minuteOf(row.Time)] = append(rows.editedAtSource[minuteOf(row.Time)], markAndTimes(row))
	}
	rows.lineages[idOf(row.Native.ID).Lineage()] = true
	if row.Native.Edited.IsZero() {
		key := roughRow(row)
		rows.unedited[key] = append(rows.unedited[key], posting.OrderAt(row.Time))
	}
}

func (rows *exportedRows) accountFor(post api.Post) bool {
	return rows.lineages[idOf(post.ID).Lineage()] || post.Edited.IsZero() && rows.unedited[roughPost(post)] != nil
}

func roughRow(row archive.Record) archive.Fingerprint {
	return content(row.Text, row.Time.Truncate(time.Second), row.Native.Labels, row.Native.Payload)
}

func roughPost(post api.Post) archive.Fingerprint {
	return content(post.Text, post.Time.Truncate(time.Second), post.Labels, post.Payload)
}

// shiftedCopy finds an unedited row's copy from an export on the other side of a restore. Equal rows and posts that
// lack a match of their very microsecond are paired in order, so that no post stands for two rows.
func (rows *exportedRows) shiftedCopy(there []api.Post, row archive.Record) (_ api.Post, found bool) {
	key, own := roughRow(row), posting.OrderAt(row.Time)
	isNear := func(order uint64) bool {
		return max(order, own)-min(order, own) < uint64(time.Millisecond.Microseconds())
	}
	unmatched, spare := map[uint64]bool{}, map[uint64]api.Post{}
	for _, post := range there {
		if order := posting.OrderAt(post.Time); isNear(order) && post.Edited.IsZero() && roughPost(post) == key {
			spare[order] = post
		}
	}
	for _, order := range rows.unedited[key] {
		if _, isThere := spare[order]; !isThere && order < own && isNear(order) {
			unmatched[order] = true
		}
	}
	for _, order := range rows.unedited[key] {
		delete(spare, order)
	}
	if orders := slices.Sorted(maps.Keys(spare)); len(unmatched) < len(orders) {
		return spare[orders[len(unmatched)]], true
	}
	return api.Post{}, false
}

// planNative keeps a post that is there already out of the import, or taking that back would delete the original.
func (s *survey) planNative(row archive.Record, there []api.Post) plan {
	copies := slices.DeleteFunc(slices.Clone(there), func(other api.Post) bool {
		return !s.restores || !other.Edited.IsZero() || !row.Native.Edited.IsZero() || roughPost(other) != roughRow(row)
	})
	switch other, found := s.versionAmong(there, row); {
	case found && len(copies) > 0 && other.Edited.IsZero() && other.Time.After(row.Time): // an earlier run has restored it
		return plan{draft: offerOf(other), copies: copies}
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

// versionAmong finds a version of a row.
func (s *survey) versionAmong(there []api.Post, row archive.Record) (version api.Post, found bool) {
	id, isEdited := idOf(row.Native.ID), !row.Native.Edited.IsZero()
	isRedated := id != posting.ID{} && id.Order() != posting.OrderAt(row.Time)
	// An edit keeps its post's time, labels and payload.
	hasAllBut := func(text string, other api.Post) bool {
		return content(text, other.Time, other.Labels, other.Payload) ==
			content(row.Text, row.Time, row.Native.Labels, row.Native.Payload)
	}
	byID := func(other api.Post) bool {
		return (isEdited || !other.Edited.IsZero()) && idOf(other.ID).Lineage() == id.Lineage()
	}
	byText := func(other api.Post) bool { // a restored copy is the import's own, and is offered again
		return !isEdited && other.Edited.IsZero() && !isRedated && hasAllBut(other.Text, other)
	}
	// Nothing links an edit to a copy of its first version that has another id. Only their time does.
	byTime := func(other api.Post) bool {
		isRelabelled := len(ownPostsIn(row)) > 0 && !other.Edited.IsZero() // so that the row may not get its id
		isMoved := isRedated || idOf(other.ID).Author() != id.Author()
		isTimeRare := row.Time.Nanosecond() >= int(time.Millisecond) // a day or a second may have many posts
		return (isEdited && (isMoved || isTimeRare) || isRelabelled) &&
			hasAllBut(row.Text, other) && !s.exported.accountFor(other)
	}
	for _, isVersion := range []func(api.Post) bool{byID, byText, byTime} {
		if i := slices.IndexFunc(there, isVersion); i >= 0 {
			return there[i], true
		}
	}
	if isEdited || isRedated {
		return version, false
	}
	return s.exported.shiftedCopy(there, row)
}

package cli

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/app/archive"
)

// An export is newest first, so where the dates of a file rise, another export begins. Equal rows of one export are
// two posts. Those of two exports are one that a restore has given another id.

// joins know which of a file's exports each row is from.
type joins struct {
	last    time.Time
	current int
	// places has those of each family's rows, in the same order.
	places map[archive.Fingerprint][]place
}

type place struct {
	export int
	row    archive.Fingerprint
}

// add takes a rise of under a millisecond for none, or a file that was reversed would lose its equal posts.
func (j *joins) add(family archive.Fingerprint, row archive.Record) {
	if j.places == nil {
		j.places = map[archive.Fingerprint][]place{}
	} else if row.Time.Sub(j.last) >= time.Millisecond {
		j.current++
	}
	j.last, j.places[family] = row.Time, append(j.places[family], place{j.current, row.Fingerprint()})
}

type placedRow struct {
	member
	place
}

// twins are the equal rows of a family, by their exports.
type twins map[int][]placedRow

// twinsIn returns those that are in several exports. Edits are equal by their lineage.
func twinsIn(family []member, places []place) []twins {
	if places[0].export == places[len(places)-1].export {
		return nil
	}
	bySign := map[member]twins{}
	for i, row := range family {
		sign := member{text: row.text}
		if row.isEdited() {
			sign.lineage = row.lineage
		}
		if bySign[sign] == nil {
			bySign[sign] = twins{}
		}
		bySign[sign][places[i].export] = append(bySign[sign][places[i].export], placedRow{row, places[i]})
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(bySign)), func(t twins) bool { return len(t) < 2 })
}

// best returns the export that has the most of them, and else the latest. Then moves decides.
func (t twins) best(moves map[int]int) int {
	return slices.MaxFunc(slices.Collect(maps.Keys(t)), func(a, b int) int {
		return cmp.Or(len(t[a])-len(t[b]), cmp.Compare(t[a][0].order, t[b][0].order), moves[a]-moves[b], a-b)
	})
}

// besides returns the rows for which those of one export stand, unless they are the very same.
func (t twins) besides(export int) (others []placedRow) {
	for _, rows := range t {
		for _, r := range rows {
			isSame := func(kept placedRow) bool { return kept.member == r.member || kept.row == r.row }
			isNear := func(kept placedRow) bool { return kept.isNear(r.member) }
			if !slices.ContainsFunc(t[export], isSame) && slices.ContainsFunc(t[export], isNear) {
				others = append(others, r)
			}
		}
	}
	return others
}

// settleJoins comes after the last row, and takes the repeated ones out of their families.
func (rows *exportedRows) settleJoins() {
	// A restore leaves a reply its date. It must be taken from the same export as the parent that was moved.
	all, moves := map[archive.Fingerprint][]twins{}, map[int]int{}
	for family, places := range rows.joins.places {
		for _, t := range twinsIn(rows.families[family], places) {
			all[family] = append(all[family], t)
			best := t.best(nil)
			if slices.ContainsFunc(t.besides(best), func(r placedRow) bool { return r.order < t[best][0].order }) {
				moves[best]++
			}
		}
	}
	rows.joins, rows.repeated = joins{}, map[archive.Fingerprint]bool{}
	for family, equal := range all {
		gone := map[member]bool{}
		for _, t := range equal {
			for _, r := range t.besides(t.best(moves)) {
				gone[r.member], rows.repeated[r.row] = true, true
			}
		}
		rows.families[family] = slices.DeleteFunc(rows.families[family], func(m member) bool { return gone[m] })
	}
}

package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A restore, or another key, gives an exported post a new id. So the rows that others name go first, and those others
// then name what they have become.

// A parent is a row that another names, by reply: or its kin.
type parent struct {
	row archive.Record
	// turn is its place among the parents, and ended is closed once id is that of its post.
	turn  int
	ended chan struct{}
	id    string
}

// parents are by their exported ids.
type parents map[string]*parent

// ownPostsIn returns the ids of its own author's that a row names.
func ownPostsIn(row archive.Record) (ids []string) {
	if row.Native == nil {
		return nil
	}
	for _, label := range row.Native.Labels {
		if _, id, found := posting.NamedIn(label); found && id.Author() == idOf(row.Native.ID).Author() {
			ids = append(ids, id.String())
		}
	}
	return ids
}

// readParents also returns them in an order in which each comes after those that it names.
func (s *survey) readParents(ctx context.Context) (all parents, inOrder []archive.Record, err error) {
	if len(s.exported.named) == 0 {
		return nil, nil, nil
	}
	all = parents{}
	var ids []string
	err = s.eachPost(ctx, func(row archive.Record) error {
		if row.Native != nil && s.exported.named[row.Native.ID] && all[row.Native.ID] == nil {
			all[row.Native.ID], ids = &parent{row: row, ended: make(chan struct{})}, append(ids, row.Native.ID)
		}
		return nil
	})
	placed := parents{}
	var place func(ids []string)
	place = func(ids []string) {
		for _, id := range ids {
			if p := all[id]; p != nil && placed[id] == nil {
				placed[id] = p
				place(ownPostsIn(p.row))
				p.turn, inOrder = len(inOrder), append(inOrder, p.row)
			}
		}
	}
	place(ids)
	return all, inOrder, err
}

// has reports whether a row is one of the parents.
func (ps parents) has(row archive.Record) bool {
	return row.Native != nil && ps[row.Native.ID] != nil && ps[row.Native.ID].row.Fingerprint() == row.Fingerprint()
}

// of returns those parents of a row that go before it. Only a made-up file, with a circle, has others.
func (ps parents) of(row archive.Record) parents {
	earlier := parents{}
	for _, id := range ownPostsIn(row) {
		if p := ps[id]; p != nil && (!ps.has(row) || p.turn < ps[row.Native.ID].turn) {
			earlier[id] = p
		}
	}
	return earlier
}

// end takes in the id of a row's post, which is empty if it has none. Only the first counts.
func (ps parents) end(row archive.Record, id string) {
	if ps.has(row) && ps[row.Native.ID].id == "" {
		ps[row.Native.ID].id = cmp.Or(id, row.Native.ID)
		close(ps[row.Native.ID].ended)
	}
}

// await reports false if ctx ends first.
func (ps parents) await(ctx context.Context) bool {
	for _, p := range ps {
		if !async.Await(ctx, p.ended) {
			return false
		}
	}
	return true
}

// relabel has a new post name its parents by their present ids. They must have ended.
func (ps parents) relabel(p *plan, restores bool) {
	if p.draft.ExportedAs == "" {
		return
	}
	labels := slices.Clone(p.draft.Labels)
	for i, label := range labels {
		if name, id, found := posting.NamedIn(label); found && ps[id.String()] != nil {
			labels[i] = name + ":" + ps[id.String()].id
		}
	}
	if !slices.Equal(labels, p.draft.Labels) { // only its time shows now that this very post was deleted
		p.draft.Labels, p.draft.UnlessDeleted = labels, !restores
	}
}

// roughLabels keeps of each id only its second, which a restore and another key leave as it is.
func roughLabels(labels []string) []string {
	labels = slices.Clone(labels)
	for i, label := range labels {
		if name, id, found := posting.NamedIn(label); found {
			labels[i] = name + ":" + id.Time().Format(time.DateTime)
		}
	}
	return labels
}

package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// An edit changes a post's text, a restore its microseconds, and another key its id. So the versions of one post are
// all in one family: they have its labels and payload, and are within a millisecond. The rows and posts of a family
// are paired by the surest sign first, so that no post stands for two rows that it may not be a version of.

// A member is a row or a post of a family.
type member struct {
	order   uint64
	lineage posting.Lineage
	// text is zero in an edit, whose text tells nothing of its first version.
	text archive.Fingerprint
}

func memberOf(post api.Post) member {
	m := member{order: posting.OrderAt(post.Time), lineage: idOf(post.ID).Lineage()}
	if post.Edited.IsZero() {
		m.text = archive.FingerprintOf(post.Text, time.Time{})
	}
	return m
}

func (m member) isEdited() bool { return m.text == archive.Fingerprint{} }

func (m member) isNear(other member) bool {
	return max(m.order, other.order)-min(m.order, other.order) < uint64(time.Millisecond.Microseconds())
}

// familyOf names the families of a second.
func familyOf(post api.Post) archive.Fingerprint {
	return content("", post.Time.Truncate(time.Second), post.Labels, post.Payload)
}

func asPost(row archive.Record) api.Post {
	n := row.Native
	return api.Post{ID: n.ID, Text: row.Text, Time: row.Time, Edited: n.Edited, Labels: n.Labels, Payload: n.Payload}
}

// signs are what a row and its post have in common, the surest first. The zero member is no sign.
var signs = []func(member) member{
	func(m member) member { return member{lineage: m.lineage} }, // of the same post, or of an edit's copy
	func(m member) member { return onlyIf(!m.isEdited(), member{order: m.order, text: m.text}) },
	func(m member) member { return member{text: m.text} },
}

func onlyIf(wanted bool, m member) member {
	if !wanted {
		return member{}
	}
	return m
}

// A pairing says which posts stand for the rows of a family.
type pairing struct {
	postOf map[member]member
	// rows and posts are those that no sign has paired, oldest first.
	rows, posts []member
}

func pair(rows, posts []member) pairing {
	inOrder := func(members []member) []member {
		seen := map[member]bool{}
		members = slices.DeleteFunc(slices.Clone(members), func(m member) (again bool) {
			again, seen[m] = seen[m], true
			return again
		})
		slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(a.order, b.order) })
		return members
	}
	p := pairing{postOf: map[member]member{}, rows: inOrder(rows), posts: inOrder(posts)}
	for _, signOf := range signs {
		with, taken := map[member][]member{}, map[member]bool{}
		for _, post := range p.posts {
			with[signOf(post)] = append(with[signOf(post)], post)
		}
		delete(with, member{})
		p.rows = slices.DeleteFunc(p.rows, func(row member) bool {
			free := with[signOf(row)]
			if len(free) > 0 {
				p.postOf[row], taken[free[0]], with[signOf(row)] = free[0], true, free[1:]
			}
			return len(free) > 0
		})
		p.posts = slices.DeleteFunc(p.posts, func(post member) bool { return taken[post] })
	}
	return p
}

// versionAmong finds the post that stands for a row.
func (rows *exportedRows) versionAmong(there []api.Post, row archive.Record) (_ api.Post, found bool) {
	own, family := memberOf(asPost(row)), familyOf(asPost(row))
	byMember := map[member]api.Post{}
	var posts []member
	for _, post := range there {
		m := memberOf(post)
		if m.lineage == own.lineage && (own.isEdited() || m.isEdited()) {
			return post, true
		} else if m.isNear(own) && familyOf(post) == family {
			byMember[m], posts = post, append(posts, m)
		}
	}
	if len(posts) == 0 {
		return api.Post{}, false
	}
	p := pair(slices.DeleteFunc(slices.Clone(rows.families[family]), func(m member) bool { return !m.isNear(own) }), posts)
	if m, isPaired := p.postOf[own]; isPaired || !slices.Contains(p.rows, own) { // a restore has redated such a row
		return byMember[m], isPaired
	}
	for _, m := range p.posts {
		if mayBeEdit(row, byMember[m], len(p.rows) == 1) {
			return byMember[m], true
		}
	}
	return api.Post{}, false
}

// mayBeEdit is for a row and a post of its family that are both left over, where one may be an edit of the other.
// A day or a second may have many posts, so such a time needs some sign that the post has lost the row's lineage.
func mayBeEdit(row archive.Record, post api.Post, isOnlyRow bool) bool {
	isShifted := posting.OrderAt(post.Time) != posting.OrderAt(row.Time)
	isTimeRare := row.Time.Nanosecond() >= int(time.Millisecond)
	if !row.Native.Edited.IsZero() {
		return isTimeRare || isShifted || idOf(post.ID).Author() != idOf(row.Native.ID).Author()
	}
	return !post.Edited.IsZero() && (isTimeRare || isShifted && isOnlyRow || len(ownPostsIn(row)) > 0)
}

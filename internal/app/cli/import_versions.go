package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
)

// An export is rendered when it is made, so one post can read differently in two, and its time can have more digits.
// A delete is final, so an import deletes only what is marked as an older version of the very same post.

// The reasons to leave out a post that depend on what the network has.
const (
	otherVersion archive.Reason = "already there in another version"
	maybeThere   archive.Reason = "perhaps already there"
	alreadyThere archive.Reason = "already there"
)

// A plan is what an import does with one post of its file.
type plan struct {
	// draft is offered, if there is one. The file's own version may be left out for the sake of the post rival.
	draft   api.Draft
	leftOut archive.Reason
	rival   string
	// older are the posts to delete once the draft is found on the network.
	older []string
	// replaces says that only those stand for the post so far. If the member deletes them, the draft must not go out.
	replaces bool
	// edited is when the file's version was made, or zero if that is the first or unknown.
	edited time.Time
	// copies are the posts that equal an exported row but for their microseconds, and stand for other rows.
	copies []api.Post
}

func (p plan) offers() bool { return !p.draft.Time.IsZero() || p.draft.Again+p.draft.RequestID != "" }

// isTimed reports whether a post's time sets it apart. A date alone is shared by posts that have nothing to do with each other.
// It decides the post's mark and so its id, on which the other rows must have no bearing.
func isTimed(post archive.Record) bool { return post.Dating == archive.Timed }

// minutesOf lists the minutes in which the network may have a post already.
func minutesOf(post archive.Record) (minutes []time.Time) {
	if isTimed(post) || !post.Edited.IsZero() || len(post.Former) > 0 {
		minutes = append(minutes, post.Time.Truncate(time.Minute))
	}
	for _, former := range post.Former {
		if minute := former.Time.Truncate(time.Minute); !slices.ContainsFunc(minutes, minute.Equal) {
			minutes = append(minutes, minute)
		}
	}
	return minutes
}

// minuteOf is the key under which the copies of a post meet. A spreadsheet drops the seconds.
func minuteOf(at time.Time) int64 { return at.Truncate(time.Minute).Unix() }

// mayShareASecond reports whether two times are in one second, or were before one of them lost its seconds.
func mayShareASecond(a, b time.Time) bool {
	return api.SameMoment(a.Truncate(time.Second), b.Truncate(time.Second), time.Minute)
}

// plan decides about a post, given those that the author has of its minutes.
func (s *survey) plan(post archive.Record, there []api.Post) plan {
	if post.Native != nil {
		return s.planNative(post, there)
	}
	// What an earlier release made of this record can be what another record of the file now is.
	post.Former = slices.DeleteFunc(slices.Clone(post.Former), func(v archive.Version) bool { return s.holds(v.Text, v.Time) })
	p := plan{draft: api.Draft{Text: post.Text, Time: post.Time}, edited: post.Edited}
	mark, marked := markOf(post)
	if marked {
		p.draft.Payload = mark.Payload()
	}
	edited := mayBeEdited(post)

	var same, older, unknown, corrected []api.Post
	for _, other := range there {
		switch s.kinship(other, post) {
		case unrelated:
		case sameText:
			same = append(same, other)
		case laterVersion:
			return plan{draft: offerOf(other), leftOut: otherVersion, rival: other.ID}
		case olderVersion:
			older = append(older, other)
		case maybeVersion:
			unknown = append(unknown, other)
		case maybeCorrection:
			corrected = append(corrected, other)
		}
	}

	ofItsSecond := slices.IndexFunc(unknown, func(other api.Post) bool { return other.Time.Unix() == post.Time.Unix() })
	switch {
	case len(same) > 0 && !mayBeImported(same[0], post):
		return yieldTo(same[0], otherVersion)
	case len(same) > 0:
		p.draft = offerOf(same[0])
	case len(older) > 0:
	case len(corrected) > 0:
		return yieldTo(corrected[0], otherVersion)
	case edited && isTimed(post) && s.isNewest && len(unknown) == 1 && ofItsSecond == 0:
		older = unknown
	case len(unknown) > 0 && (edited || marked && s.hasSeconds):
		return plan{leftOut: maybeThere, rival: unknown[0].ID}
	case ofItsSecond >= 0 && isTimed(post) && s.hasSeconds && !s.isNewest:
		return plan{leftOut: maybeThere, rival: unknown[ofItsSecond].ID}
	default:
		p.draft.UnlessDeleted = s.heedsItsTime(post)
		for _, v := range unmarkedVersions(post) {
			isDraft := !marked && v.Text == post.Text && v.Time.Equal(post.Time)
			if !isDraft && (!p.draft.UnlessDeleted || !v.Time.Equal(post.Time)) {
				p.draft.UnlessDeletedAs = append(p.draft.UnlessDeletedAs, api.Version{Text: v.Text, Time: v.Time})
			}
		}
	}
	p.replaces = len(same) == 0 && len(older) > 0
	for _, version := range older {
		p.older = append(p.older, version.ID)
	}
	p.draft.Replaces = p.older
	return p
}

func mayBeEdited(post archive.Record) bool {
	return !post.Edited.IsZero() || post.Service != "" && isTimed(post)
}

func markOf(post archive.Record) (mark source.Mark, marked bool) {
	return source.MarkOf(sourceOf(post), post.Edited), sourceOf(post) != "" && isTimed(post)
}

// sourceOf returns what a post's mark names, or "" if it gets none.
func sourceOf(post archive.Record) string { return cmp.Or(post.SourceID, post.Service) }

// yieldTo leaves a row out. It offers the post again, for any word that has lost it, but not as a part of the import.
func yieldTo(post api.Post, why archive.Reason) plan {
	p := plan{leftOut: why, rival: post.ID}
	if isPending := post.Signed == nil; !isPending {
		p.draft.Again = post.ID
	}
	return p
}

// offerOf is a draft that publishes nothing, and makes a post a part of this import.
func offerOf(post api.Post) api.Draft {
	editOf := api.EditedAs(post.ID, post.Edited)
	return api.Draft{Text: post.Text, Time: post.Time, Labels: post.Labels, Payload: post.Payload, EditOf: editOf}
}

// unmarkedVersions are a record's text and time, as this release and earlier ones read them.
func unmarkedVersions(post archive.Record) []archive.Version {
	return append([]archive.Version{{Text: post.Text, Time: post.Time}}, post.Former...)
}

func isCopy(other api.Post, post archive.Record) bool {
	return slices.ContainsFunc(unmarkedVersions(post), func(v archive.Version) bool {
		return other.Text == v.Text && api.SameMoment(other.Time, v.Time, time.Minute)
	})
}

// mayBeImported tells a copy that an import made from one that the member posted here too, which no import may take back.
func mayBeImported(same api.Post, post archive.Record) bool {
	_, hasMark := source.Parse(same.Payload)
	hasItsTime := func(v archive.Version) bool { return same.Time.Equal(v.Time.Truncate(time.Microsecond)) }
	return hasMark || len(same.Payload) == 0 && slices.ContainsFunc(unmarkedVersions(post), hasItsTime)
}

package cli

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/archive"
	"github.com/murmur-search/murmur/internal/source"
)

// An export is rendered when it is made, so one post can read differently in two, and its time can have more digits.
// A delete is final, so an import deletes only what is marked as an older version of the very same post.

// The reasons to leave out a post that depend on what the network has.
const (
	otherVersion archive.Reason = "already there in another version"
	maybeThere   archive.Reason = "perhaps already there"
)

// A plan is what an import does with one post of its file.
type plan struct {
	// draft is published, unless it is left out for the sake of the post rival.
	draft   api.Draft
	leftOut archive.Reason
	rival   string
	// older are the posts to delete once the draft is found on the network.
	older []string
	// replaces says that only those stand for the post so far. If the member deletes them, the draft must not go out.
	replaces bool
}

// isTimed reports whether a post's time sets it apart. A date alone is shared by posts that have nothing to do with each other.
func (s *survey) isTimed(post archive.Record) bool {
	return s.hasSeconds || post.Time.In(s.options.Zone).Format(time.TimeOnly) != "00:00:00"
}

// secondsOf lists the seconds in which the network may have a post already.
func (s *survey) secondsOf(post archive.Record) (seconds []time.Time) {
	if s.isTimed(post) || len(post.Former) > 0 {
		seconds = append(seconds, post.Time.Truncate(time.Second))
	}
	for _, former := range post.Former {
		if second := former.Time.Truncate(time.Second); !slices.ContainsFunc(seconds, second.Equal) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

// plan decides about a post, given those that the author has of its seconds.
func (s *survey) plan(post archive.Record, there []api.Post) plan {
	p := plan{draft: api.Draft{Text: post.Text, Time: post.Time}}
	mark, marked := source.MarkOf(post.SourceID, post.Edited), post.SourceID != "" && s.isTimed(post)
	if marked {
		p.draft.Payload = mark.Payload()
	}
	edited := !post.Edited.IsZero() && s.isTimed(post)

	var same, older, unknown []api.Post
	for _, other := range there {
		its, hasMark := source.Parse(other.Payload)
		switch related := marked && hasMark && its.ID == mark.ID; {
		case related && its.Edited > mark.Edited:
			return plan{leftOut: otherVersion, rival: other.ID}
		case isCopy(other, post):
			same = append(same, other)
		case other.Time.Unix() != post.Time.Unix():
			// It only shares the time that an earlier release read.
		case related && its.Edited == mark.Edited:
			return plan{leftOut: otherVersion, rival: other.ID}
		case s.holds(other.Text, other.Time):
			// It is another post of this file.
		case related:
			older = append(older, other)
		case len(other.Payload) == 0 || hasMark && !marked:
			unknown = append(unknown, other)
		}
	}

	switch {
	case len(same) > 0:
		// Offering it again publishes nothing, and makes it a part of this import.
		p.draft = api.Draft{Text: same[0].Text, Time: same[0].Time, Payload: same[0].Payload}
	case len(older) > 0:
	case edited && s.isNewest && len(unknown) == 1:
		older = unknown
	case len(unknown) > 0 && s.hasSeconds && (marked || edited):
		return plan{leftOut: maybeThere, rival: unknown[0].ID}
	default:
		// Another version, or the same with another mark, may have been imported and deleted.
		p.draft.UnlessDeleted = s.hasSeconds || marked || edited
		for _, former := range post.Former {
			if former.Time.Equal(post.Time) {
				p.draft.UnlessDeleted = true
			} else if !slices.ContainsFunc(p.draft.UnlessDeletedAt, former.Time.Equal) {
				p.draft.UnlessDeletedAt = append(p.draft.UnlessDeletedAt, former.Time)
			}
		}
	}
	p.replaces = len(same) == 0 && len(older) > 0
	for _, version := range older {
		p.older = append(p.older, version.ID)
	}
	return p
}

// isCopy reports whether a post has a record's text and time, as this release or an earlier one reads them.
func isCopy(other api.Post, post archive.Record) bool {
	is := func(v archive.Version) bool { return other.Text == v.Text && api.SameMoment(other.Time, v.Time) }
	return is(archive.Version{Text: post.Text, Time: post.Time}) || slices.ContainsFunc(post.Former, is)
}

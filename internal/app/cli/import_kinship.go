package cli

import (
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
)

// The member may have corrected a post here. It then keeps its id and its mark, and its text says nothing of its row.

// A kinship is what one of the network's posts is to a row.
type kinship int

const (
	unrelated kinship = iota
	sameText
	olderVersion
	laterVersion
	maybeVersion
	// maybeCorrection may be the row as the member has corrected it, and so is neither replaced nor joined by it.
	maybeCorrection
)

func (s *survey) kinship(other api.Post, post archive.Record) kinship {
	mark, marked := markOf(post)
	its, hasMark := source.Parse(other.Payload)
	related := marked && hasMark && its.ID == mark.ID
	isLater := its.Edited >= mark.Edited || isCorrectedSince(other, post.Edited)
	switch {
	case s.isAnotherRow(other, post, related):
		return unrelated
	case isCopy(other, post) && (!related || isLater):
		return sameText
	case !mayShareASecond(other.Time, post.Time):
		return unrelated // it only shares the minute, or the time that an earlier release read
	case !related || post.Service != "":
		return s.kinshipByTime(other, post, related)
	case isLater:
		return laterVersion
	}
	return olderVersion
}

// isAnotherRow reports whether a post is that of another row of the file. related says that it has this row's mark.
func (s *survey) isAnotherRow(other api.Post, post archive.Record, related bool) bool {
	if its, hasMark := source.Parse(other.Payload); hasMark && s.sources[its.ID] && !other.Edited.IsZero() {
		return !related
	}
	return s.holds(other.Text, other.Time) && (other.Time.Unix() != post.Time.Unix() || !isCopy(other, post))
}

// kinshipByTime is for a post that has a row's second, and neither its text nor its id at the source.
func (s *survey) kinshipByTime(other api.Post, post archive.Record, ofItsService bool) kinship {
	_, marked := markOf(post)
	switch _, hasMark := source.Parse(other.Payload); {
	case len(other.Payload) > 0 && !hasMark:
		return unrelated // it is an app's
	case isCorrectedSince(other, post.Edited) && !wouldHaveIDOf(other, post):
		return maybeCorrection
	case !ofItsService && post.Service != "" && s.isNewest:
		return unrelated // it may be another service's, and so is never replaced
	case ofItsService || !hasMark || !marked:
		return maybeVersion
	}
	return unrelated
}

// isCorrectedSince reports whether the member has edited a post here, and not before some edit at its source.
func isCorrectedSince(post api.Post, edited time.Time) bool {
	return !post.Edited.IsZero() && post.Edited.Unix() >= edited.Unix()
}

// wouldHaveIDOf reports whether a row gets a post's very id if it is a version of that, and so cannot double it.
func wouldHaveIDOf(other api.Post, post archive.Record) bool {
	_, marked := markOf(post)
	return !marked && !mayBeEdited(post) && len(post.Former) == 0 && len(other.Payload) == 0 &&
		other.Time.Equal(post.Time.Truncate(time.Microsecond))
}

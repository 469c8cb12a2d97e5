package search

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// withOnePost returns a resting stream that has given a post, and a function that replaces that and sends a tip.
func withOnePost(t *testing.T) (_ *stage, replace func(posting.Kind, byte)) {
	s := newStage(t)
	s.logged.logState = logState{followed: true, tipping: true}
	s.post(1, time.Minute, 0)
	s.expect(20, "1-1, current since ever")
	return s, func(kind posting.Kind, revision byte) {
		later := *s.posts[0]
		later.Kind, later.Revision, s.posts[0] = kind, posting.Revision{revision}, &later
		s.logged.hints = []hintKey{{id: later.ID, deleted: true}}
	}
}

func TestARetractionUnderOneOfSeveralWordsIsAHintUntilItsEditIsDue(t *testing.T) {
	s, replace := withOnePost(t)
	s.find = func(q quest) finding {
		f := s.answer(q)
		f.overlaps = true
		return f
	}
	replace(posting.Tombstone, 1)
	s.expect(9, "")
	s.posts[0].Kind = posting.Post // the other word's shard has it at last
	s.expect(20, "edited 1")
	replace(posting.Tombstone, 2)
	s.expect(14, "deleted 1")
}

func TestAFlaggedReadTakesNoEditedPostBack(t *testing.T) {
	s, replace := withOnePost(t)
	replace(posting.Tombstone, 1)
	s.take(finding{revised: s.posts})
	s.posts[0].Kind = posting.Post
	s.expect(20, "edited 1")
}

func TestOnePostsEventsOfOneTurnKeepTheirOrder(t *testing.T) {
	s, replace := withOnePost(t)
	for revision, kind := range []posting.Kind{posting.Tombstone, posting.Post} {
		replace(kind, byte(revision+1))
		s.take(s.read(s.firstPage(1)))
	}
	s.expect(20, "deleted 1, 1-1")
}

func TestAPostThatHasLeftDoesNotComeBackInAnEarlierVersion(t *testing.T) {
	s, replace := withOnePost(t)
	replace(posting.Tombstone, 2)
	s.expect(20, "deleted 1")
	replace(posting.Post, 1) // from holders that lag
	s.expect(20, "")
}

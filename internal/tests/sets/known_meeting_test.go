package sets_test

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAnswersAreWholeUntilAReturningSidesFirstVisits(t *testing.T) {
	inSecession(t, func(s *secession) {
		s.part()
		s.Save(s.writer, api.Draft{Text: "west"})
		s.meet()
		knownbug.Always(s.T, func() error {
			if s.WrongAnswers(s.rest[0], []string{"west"}, 1) > 0 {
				return errors.New("a whole answer lacks the post after the heal")
			}
			return nil
		})
	})
}

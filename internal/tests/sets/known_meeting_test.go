package sets_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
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

func TestKnownBugAPendingPostComesOutBeforeItsCutoffIsRestored(t *testing.T) {
	inSecession(t, func(s *secession) {
		as, phone := s.author(s.livesFar).Name, s.AddOutsider()
		Must(phone.CreateIdentity(s.Ctx, as, Must(s.writer.Secret(s.Ctx, as))))
		Offline(phone, true)
		post := s.Pend(phone, api.Draft{Text: "west", As: as})
		s.partForADay()
		s.Purge(s.writer, api.Purge{All: true, As: as})
		s.meet()
		Offline(phone, false)
		time.Sleep(fewRestoredIn)
		knownbug.Always(s.T, func() error {
			if slices.Contains(s.FindAll(s.rest[0], "west", api.MaxLimit), post.ID) {
				return errors.New("a post from before the purge shows")
			}
			return nil
		})
	})
}

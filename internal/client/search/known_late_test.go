package search

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAStreamDoesNotGiveAPostOfADateThatItHasLetGo(t *testing.T) {
	s := newStage(t)
	var letGo api.Event
	for turns := 0; !letGo.OnlyLate || letGo.Until.Before(noon.Add(2*time.Second)); turns++ {
		if turns == 1000 {
			t.Fatal("it lets go of nothing")
		}
		s.post(15, 0, time.Millisecond)
		for _, e := range s.step().events {
			if e.Kind == api.EventSkipped {
				letGo = e
			}
		}
	}
	s.post(1, s.now.Sub(letGo.Until)+time.Second, 0)
	isLate := func(e api.Event) bool { return e.Post.Text == fmt.Sprint(s.made) }
	knownbug.Always(t, func() error {
		for range 600 {
			if slices.ContainsFunc(s.step().events, isLate) {
				return nil
			}
		}
		return errors.New("a post that is dated after the stream began is never given")
	})
}

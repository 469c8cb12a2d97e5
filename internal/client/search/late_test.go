package search

import (
	"fmt"
	"testing"
	"time"
)

// busyFor adds five posts a second, and counts how often each is given.
func (s *stage) busyFor(seconds int, given map[string]int) {
	for range seconds {
		s.post(5, 0, time.Second/5)
		s.quietFor(1, given)
	}
}

func (s *stage) quietFor(seconds int, given map[string]int) {
	for range seconds {
		for _, e := range s.step().events {
			given[e.Post.Text]++
		}
	}
}

func TestAStreamWithRelaysGivesLatePostsAmongThoseThatItRemembers(t *testing.T) {
	for name, goOn := range map[string]func(*stage, int, map[string]int){
		"busy": (*stage).busyFor, "quiet": (*stage).quietFor,
	} {
		s, given := newStage(t), map[string]int{}
		s.relayed = true
		s.busyFor(60, given)
		s.post(200, 21*time.Second+time.Second/10, time.Second/5) // one between any two that it has let go
		last := s.made
		goOn(s, 300, given)
		for n := 1; n <= last; n++ {
			if times := given[fmt.Sprint(n)]; times != 1 {
				t.Fatalf("%s: post %d is given %d times", name, n, times)
			}
		}
	}
}

package publish

import (
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestWhichDutyGivesUpItsPlace(t *testing.T) {
	ann, bob, cat := posting.AuthorTag{1}, posting.AuthorTag{2}, posting.AuthorTag{3}
	for name, c := range map[string]struct {
		running []bid
		waiting bid
		want    int
	}{
		"the latest of the author with most": {[]bid{{bob, 1, false}, {ann, 3, false}, {ann, 2, false}}, bid{author: cat}, 1},
		"none if the shares are even":        {[]bid{{bob, 1, false}, {ann, 2, false}}, bid{author: cat}, -1},
		"none for its own author":            {[]bid{{ann, 1, false}, {ann, 2, false}}, bid{author: ann}, -1},
		"a stuck one first":                  {[]bid{{ann, 3, false}, {ann, 2, false}, {bob, 1, true}}, bid{author: cat}, 2},
		"a stuck one for its own author":     {[]bid{{ann, 1, true}}, bid{author: ann}, 0},
		"but not for one that has run":       {[]bid{{ann, 2, true}}, bid{author: bob, turn: 1}, -1},
	} {
		s := shares{}
		for _, b := range c.running {
			s[b.author]++
		}
		if got := s.yielder(c.running, c.waiting); got != c.want {
			t.Errorf("%s: %d yields, want %d", name, got, c.want)
		}
	}
}

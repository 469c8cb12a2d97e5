package search

import (
	"testing"

	"github.com/murmur-search/murmur/internal/shard"
)

func TestAGuessAvoidsHashtagsAndWordsThatMayBeCommon(t *testing.T) {
	for _, c := range []struct {
		terms  []string
		counts []int
		want   string
	}{
		{[]string{"harbour", "the"}, []int{0, 0}, "harbour"},
		{[]string{"sea", "the"}, []int{1, 40}, "sea"},
		{[]string{"#breaking", "storm"}, []int{0, 1}, "storm"},
		{[]string{"the", "sea"}, []int{0, 0}, ""},
		{[]string{"#harbour", "about"}, []int{0, 30}, ""},
	} {
		var contenders []*contender
		for i, term := range c.terms {
			contenders = append(contenders, &contender{Term: shard.Word(term), count: c.counts[i]})
		}
		if guessed := putSafeGuessFirst(contenders); guessed != (c.want != "") || guessed && contenders[0].Name != c.want {
			t.Errorf("%v: guessed %t, with %q first", c.terms, guessed, contenders[0].Name)
		}
	}
}

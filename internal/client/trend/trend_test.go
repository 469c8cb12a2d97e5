package trend

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestATallyForgetsAndIgnoresOldPosts(t *testing.T) {
	var tally Tally
	now := time.Now()
	for range 3 {
		tally.Add("word #Earlier", now, now)
		tally.Add("#imported", now.Add(-Window), now)
	}
	now = now.Add(2 * halfLife)
	tally.Add("#later", now, now)
	if got := tally.Busiest(now); !slices.Equal(got, []string{"#later", "#earlier"}) {
		t.Errorf("the busiest are %q", got)
	}
	if got := tally.Busiest(now.Add(Window)); len(got) > 0 {
		t.Errorf("an hour later they are %q", got)
	}
}

func TestAHashtagTrendsWholeThoughItsTermEndsAtASign(t *testing.T) {
	var tally Tally
	now := time.Now()
	tally.Add("#まった〜り #צה״ל", now, now)
	if got := Candidates([][]string{tally.Busiest(now)}); !slices.Equal(got, []string{`#צה"ל`, "#まった〜り"}) {
		t.Errorf("the candidates are %q", got)
	}
}

func TestALiarFillsOnlySparePlacesAndOnlyWithHashtags(t *testing.T) {
	var honest []string
	for i := range Listed - 1 {
		honest = append(honest, fmt.Sprint("#tag", i))
	}
	lies := append([]string{"#a OR from:me", "word", "#Loud", ""}, slices.Repeat([]string{"#spam"}, 100)...)
	if got := Candidates([][]string{honest, lies, honest}); !slices.Equal(got, append(honest, "#spam")) {
		t.Errorf("the candidates are %q", got)
	}
}

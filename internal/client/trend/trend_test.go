package trend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestATallyForgetsAndIgnoresOldPosts(t *testing.T) {
	var tally Tally
	now := time.Now()
	for range 3 {
		tally.Add(shard.Words([]string{"word", "#earlier"}), now, now)
		tally.Add(shard.Words([]string{"#imported"}), now.Add(-Window), now)
	}
	now = now.Add(2 * halfLife)
	tally.Add(shard.Words([]string{"#later"}), now, now)
	if got := tally.Busiest(now); !slices.Equal(got, []string{"#later", "#earlier"}) {
		t.Errorf("the busiest are %q", got)
	}
	if got := tally.Busiest(now.Add(Window)); len(got) > 0 {
		t.Errorf("an hour later they are %q", got)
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

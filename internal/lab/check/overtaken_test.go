package check

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestOnlyAnotherPeersUnseenChangeExcusesAHeldOne(t *testing.T) {
	change := func(peer int, key string, at time.Duration, state string) history.Update {
		return history.Update{Op: history.Op{Peer: peer, Start: at, End: at + 1}, Key: key, Bio: at.String(), State: state}
	}
	own := change(1, "ann", 10, history.Pending)
	same := own
	same.Peer, same.State = 2, history.Saved
	for name, c := range map[string]struct {
		own, other history.Update
		want       int
	}{
		"a later change":      {own, change(2, "ann", 20, history.Saved), 1},
		"an earlier one":      {own, change(2, "ann", 0, history.Saved), 1},
		"the same values":     {own, same, 0},
		"a refused one":       {own, change(2, "ann", 20, history.Refused), 0},
		"the same peer's":     {own, change(1, "ann", 20, history.Saved), 0},
		"another profile's":   {own, change(2, "bob", 20, history.Saved), 0},
		"the first was saved": {change(1, "ann", 10, history.Saved), change(2, "ann", 20, history.Saved), 0},
	} {
		if got := MayBeOvertaken([]history.Update{c.own, c.other}, 1, "ann"); got != c.want {
			t.Errorf("%s: %d excused, want %d", name, got, c.want)
		}
	}
	replaced := []history.Update{change(2, "ann", 0, history.Saved), change(1, "ann", 5, history.Saved), own}
	if got := MayBeOvertaken(replaced, 1, "ann"); got != 0 {
		t.Errorf("an earlier one that the peer has replaced: %d excused", got)
	}
}

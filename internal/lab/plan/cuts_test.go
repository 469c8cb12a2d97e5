package plan

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

func TestCutSchedulesMakeEveryMoveAndEndWhole(t *testing.T) {
	var moves strings.Builder
	large, short, long := 0, 0, 0
	for seed := uint64(1); seed <= 300; seed++ {
		p := mustPlan(t, CutSchedule(seed))
		if !reflect.DeepEqual(p, mustPlan(t, CutSchedule(seed))) {
			t.Fatalf("seed %d gave two plans", seed)
		}
		last := p.Stages[len(p.Stages)-1]
		if !p.Stages[0].Whole() || !last.Whole() || last.At != p.Settings.For || len(last.Seats) != len(p.Peers) {
			t.Errorf("seed %d does not begin and end whole, with every peer seated", seed)
		}
		if p.Settings.Peers >= 200 {
			large++
		}
		for i, stage := range p.Stages[1:] {
			moves.WriteString(stage.Move + "\n")
			if lasted := stage.At - p.Stages[i].At; i > 0 && lasted < 10*time.Second {
				short++
			} else if lasted > 30*time.Second {
				long++
			}
		}
	}
	if large != 60 || short < 50 || long < 50 {
		t.Errorf("%d large networks, %d short stages and %d long ones", large, short, long)
	}
	for _, move := range []string{
		"along", "across", "in runs", "grows", "shrinks", "moves", "third side", "bridge", "one way", "healed but",
		"nap", "wake", "newcomers", "killed", "restarted",
	} {
		if n := strings.Count(moves.String(), move); n < 10 {
			t.Errorf("%q came %d times", move, n)
		}
	}
}

// The checker allows no flag once the others are back, which is fair only if they are enough.
func TestPeersLostForGoodLeaveFourOfEveryFive(t *testing.T) {
	for peers := ring.Replicas; peers < 60; peers++ {
		stages := mustPlan(t, CutStory("one-in-five", peers, uint64(peers))).Stages
		var gone []int
		for i, seat := range stages[len(stages)-1].Seats {
			if seat.Presence == Gone {
				gone = append(gone, i)
			}
		}
		if len(gone) != peers/ring.Replicas {
			t.Fatalf("%d of %d peers are gone", len(gone), peers)
		}
		for i, next := range slices.Concat(gone[1:], []int{gone[0] + peers}) {
			if next-gone[i] < ring.Replicas {
				t.Errorf("of %d peers, one set loses seats %d and %d", peers, gone[i], next%peers)
			}
		}
	}
}

func TestAnUnknownStoryIsRefused(t *testing.T) {
	if _, err := New(CutStory("growin", 20, 1)); err == nil || !strings.Contains(err.Error(), "growing") {
		t.Errorf("got %v", err)
	}
}

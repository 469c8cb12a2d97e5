package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestALaneLiesWhereItDoesWhateverTheWidth(t *testing.T) {
	order := posting.OrderAt(noon)
	widest := storm.Children(Lanes(order, MaxWidth))
	for width := uint8(1); width <= MaxWidth; width++ {
		h := Lanes(order, width)
		lanes := storm.Children(h)
		if !storm.Allows(h) || !slices.Equal(lanes, widest[:width]) || !lanes[width-1].Valid() || !lanes[width-1].IsLane() {
			t.Errorf("a width of %d has the lanes %v", width, lanes)
		}
		if stored, ok := HandoverOf(HandoverID(h)); !ok || stored != h {
			t.Errorf("a width of %d is stored as %v", width, stored)
		}
	}
	if storm.Allows(Lanes(order, MaxWidth+1)) || widest[0].Allows(Lanes(order, 1)) {
		t.Error("too many lanes, or lanes of a lane, are allowed")
	}
}

// Dates in whole seconds are the hardest case for the hash.
func TestPostsSpreadEvenlyAndAGreaterWidthMovesThemOnlyToNewLanes(t *testing.T) {
	const posts, narrow, wide = 24_000, 8, 24
	var counts [wide + 1]float64
	for i := range posts {
		order := posting.OrderAt(noon.Add(time.Duration(i) * time.Second))
		before, after := laneFor(order, narrow), laneFor(order, wide)
		if counts[after]++; after != before && after <= narrow {
			t.Fatalf("a post moves from lane %d to %d", before, after)
		}
	}
	for lane, n := range counts[1:] {
		if math.Abs(n-posts/wide) > 4*math.Sqrt(posts/wide) {
			t.Errorf("lane %d has %.0f posts", lane+1, n)
		}
	}
}

// Stores hold posts in these lanes, and all peers must compute the same.
func TestLanesStayWhereTheyAre(t *testing.T) {
	order := posting.OrderAt(noon)
	lane := storm.Child(Lanes(order, MaxWidth), order)
	if got := fmt.Sprintf("%d at %016x", lane.Lane, uint64(lane.Position())); got != "18 at 9ad6d2fa7ff76372" {
		t.Errorf("the lane is %s", got)
	}
}

func TestALaneDrawsJustTheOrdersThatSomeWidthSendsToIt(t *testing.T) {
	home := Word("storm").Shard
	lanes := home.Children(Lanes(0, MaxWidth))
	for order := range uint64(500) {
		sent := map[Shard]bool{}
		for width := range uint8(MaxWidth) {
			sent[home.Child(Lanes(0, width+1), order)] = true
		}
		for _, lane := range lanes {
			if lane.Draws(posting.FirstAt(order)) != sent[lane] {
				t.Fatalf("lane %d draws order %d: %t", lane.Lane, order, !sent[lane])
			}
		}
	}
}

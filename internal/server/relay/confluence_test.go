package relay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// flowing returns a page that came at some time, whose newest post is of the given age.
func flowing(came time.Time, age, gap time.Duration) *relayPage {
	page := &relayPage{Page: hot.Page{Responders: responders}, fetched: came}
	for i := range hot.UsualPage {
		id := posting.FirstAt(posting.OrderAt(came.Add(-age - time.Duration(i)*gap)))
		page.Matches = append(page.Matches, &posting.Record{Kind: posting.Post, ID: id})
	}
	return page
}

func TestOneParentCannotChooseARelaysPage(t *testing.T) {
	now := time.Now()
	honest := flowing(now, time.Second, 10*time.Millisecond)
	for name, chosen := range map[string]*relayPage{
		"newer":       flowing(now, 0, time.Millisecond),
		"older":       flowing(now, 2*time.Second, time.Millisecond),
		"in between":  flowing(now, 1101*time.Millisecond, 100*time.Microsecond),
		"nearly due":  flowing(now, 4*time.Second, time.Millisecond),
		"from future": flowing(now, -time.Second, time.Millisecond),
	} {
		for first := range standingParents {
			var joined confluence
			var served *relayPage
			for _, parent := range []int{first, 1 - first} {
				joined.take(parent, []*relayPage{honest, chosen}[parent])
				if page, _ := joined.next(now, now); page != nil {
					served = page
				}
				chosen.fetched, honest.fetched = now, now
				[]*relayPage{honest, chosen}[parent].fetched = now.Add(-time.Millisecond)
			}
			shown := quorum.Count(served.Matches[:api.DefaultLimit], func(r *posting.Record) bool { return holds(honest.Matches, r.ID) })
			if shown < api.DefaultLimit-hot.UsualPage/2 || served.lifeLeft(now) < leastLife {
				t.Errorf("beside a page that is %s, %d of the honest one's posts show, for %v", name, shown, served.lifeLeft(now))
			}
		}
	}
}

func TestAnEarlyParentWaitsForTheOtherUntilThatIsOverdue(t *testing.T) {
	start := time.Now()
	var joined confluence
	joined.take(0, flowing(start, time.Second, time.Millisecond))
	now := start.Add(oneWave)
	early := flowing(now, 0, time.Millisecond)
	joined.take(1, early)
	page, wait := joined.next(now, now)
	if page != nil || wait != passedOnFor-oneWave {
		t.Fatalf("a page was served (%t), or the wait is %v", page != nil, wait)
	}
	if page, _ = joined.next(now.Add(wait), now.Add(wait)); page != early {
		t.Error("the one page was not served when the other was overdue")
	}
}

func TestOnlyMembersJustBeforeATreesTopAreItsRoots(t *testing.T) {
	const members, skipped = 256, 1.0 / 8
	view := &overlay.View{Gap: 1.0 / members}
	for i := range members {
		view.Members = append(view.Members, &overlay.Member{Peer: peerid.Peer{ID: peerid.ID{byte(i), 1}}, Pos: ring.Position(i)<<56 + 1<<55})
	}
	for i, m := range view.Members {
		before := members - 1 - i
		want := before < roots || before >= members*skipped && before < members*skipped+outerRoots
		if got := placeIn(view, m.ID, 0, skipped).root; got != want {
			t.Errorf("%d places before the home, root is %t", before, got)
		}
	}
	if placeIn(view, peerid.ID{}, 0, skipped).root {
		t.Error("a peer that is missing from its own view is a root")
	}
}

package relay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestARelaysLogListsEachEditOfAPostOnce(t *testing.T) {
	now, id := time.Now(), posting.FirstAt(1)
	log := newChangeLog(now)
	edits := []wire.Edited{{ID: id, Revision: posting.Revision{1}}, {ID: id, Revision: posting.Revision{2}}}
	for range 2 {
		turns := []logTurn{{Changes: search.Changes{Edits: edits[:1]}}, {Changes: search.Changes{Edits: edits[1:]}}}
		log.add(joinTurns(turns).Changes, 0, now, now)
	}
	if got := log.list(&wire.Watch{Seconds: 1}, now); len(got.Edits) != 2 || len(got.IDs) > 0 {
		t.Errorf("it lists %+v", got)
	}
}

func TestARelaysLogListsEachChangeOnceOrSaysWhatItLacks(t *testing.T) {
	now := time.Now()
	log, next := newChangeLog(now.Add(-time.Minute)), uint64(0)
	add := func(n int, ago time.Duration) {
		var got search.Changes
		for range n {
			next++
			got.IDs = append(got.IDs, posting.FirstAt(next), posting.FirstAt(next))
		}
		log.add(got, 0, now, now.Add(-ago))
	}
	expect := func(seconds uint16, ids int, lacks uint16) {
		t.Helper()
		if got := log.list(&wire.Watch{Seconds: seconds}, now); len(got.IDs) != ids || got.Lacks != lacks {
			t.Errorf("%d s have %d IDs, and %d s are lacking; want %d and %d", seconds, len(got.IDs), got.Lacks, ids, lacks)
		}
	}
	if got := log.list(&wire.Watch{}, now); got.State != wire.WatchRefused {
		t.Error("it is served before it has heard any other")
	}
	add(3, 30*time.Second)
	add(2, 10*time.Second)
	expect(20, 2, 0)
	expect(200, 5, 20)
	log.add(search.Changes{GapUpTo: now.Add(-15 * time.Second)}, 0, now, now)
	expect(20, 2, 5)
	add(2*maxLogged, 5*time.Second)
	if expect(20, wire.MaxChangedIDs, 15); len(log.known) != maxLogged {
		t.Errorf("it keeps %d", len(log.known))
	}
}

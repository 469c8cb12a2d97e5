package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A read may pass over a post that is not yet due, and no other holder need send a tip.
func TestAStreamLooksForATippedPostUntilItIsDue(t *testing.T) {
	s := newStage(t)
	s.logged.logState = logState{followed: true, tipping: true}
	s.step()
	s.post(1, 0, 0)
	s.posts = nil
	began := s.now
	for s.step(); s.rest() < time.Minute && s.now.Sub(began) < time.Minute; {
		s.step()
	}
	if looked := s.now.Sub(began); looked < settledAfter || looked > settledAfter+turnEvery {
		t.Errorf("it rests after %v", looked)
	}
}

// busyWithLogs has given more posts than it holds, and has let no date go.
func busyWithLogs(t *testing.T, relayed bool) *stage {
	s := newStage(t)
	s.relayed = relayed
	s.followLogs()
	s.expect(1, "current since ever")
	for turn := range 300 {
		s.post(5, 0, time.Millisecond)
		s.expect(1, fmt.Sprint(5*turn+1, "-", 5*turn+5))
	}
	return s
}

func TestAStreamGivesLatePostsAndDeletesOfAnyDateSinceItBegan(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		s := busyWithLogs(t, relayed)
		s.post(1, 295*time.Second, 0)
		s.expect(3, "1501-1501")
		s.remove(1)
		s.expect(1, "deleted 1")
		s.logged.hints = []hintKey{{id: s.numbered(1)}, {id: s.numbered(2)}, {id: s.numbered(3), deleted: true}}
		s.expect(20, "") // a stale log, or a false one
	}
}

func TestAStreamFollowsTheEditsOfAnyPostThatItGave(t *testing.T) {
	for _, n := range []int{1, 1490} { // it holds only the second
		s := busyWithLogs(t, false)
		i := slices.IndexFunc(s.posts, func(r *posting.Record) bool { return r.ID == s.numbered(n) })
		edit := func(kind posting.Kind, revision byte) {
			later := *s.posts[i]
			later.Kind, later.Revision, s.posts[i] = kind, posting.Revision{revision}, &later
			s.logged.hints = []hintKey{{id: s.posts[i].ID, deleted: true}}
		}
		edit(posting.Post, 2)
		s.expect(20, fmt.Sprint("edited ", n))
		edit(posting.Tombstone, 1) // from a holder that lags
		s.expect(20, "")
		edit(posting.Tombstone, 3)
		s.expect(20, fmt.Sprint("deleted ", n))
		edit(posting.Post, 4)
		s.expect(20, fmt.Sprint(n, "-", n))
	}
}

func TestAStreamOwnsUpToAGapInItsLogsAndReadsAgain(t *testing.T) {
	s := busyWithLogs(t, false)
	s.post(1, 130*time.Second, 0)
	s.tombstones, s.logged.hints, s.logged.gap = append(s.tombstones, s.numbered(700)), nil, true
	s.expect(40, "skipped from ever to 103, current since 103, 1501-1501, deleted 700")
}

func TestAStreamTakesBackADeletedPostThatAFlaggedReadGave(t *testing.T) {
	s := newStage(t)
	s.followLogs()
	s.expect(100, "current since ever")
	s.post(1, time.Minute, 0)
	s.remove(1)
	s.post(30, 0, time.Millisecond)
	s.expect(30, "2-31")
	s.find = func(quest) finding { return finding{results: s.posts} }
	s.expect(1, "1-1")
	s.find = s.answer
	s.expect(5, "deleted 1")
}

func TestAStreamLetsGoOfDatesThatWereHandedOver(t *testing.T) {
	s := busyWithLogs(t, false)
	s.logged.from = posting.FirstAt(posting.OrderAt(noon.Add(10 * time.Second)))
	s.expect(20, "skipped from ever to 10, current since 10")
}

func TestAnImportOfOlderPostsCostsAStreamNoReads(t *testing.T) {
	s := newStage(t)
	s.logged.logState = logState{followed: true, tipping: true}
	s.post(30, time.Minute, time.Second)
	s.expect(20, "11-30, current since -79")
	s.quests = nil
	s.post(5000, time.Hour, time.Second)
	if s.expect(20, ""); len(s.quests) > 0 {
		t.Errorf("it made %d", len(s.quests))
	}
}

func TestAStreamRemembersABoundedNumberOfIDs(t *testing.T) {
	s := busyWithLogs(t, false)
	for i := range uint64(mostGiven) {
		s.given[posting.FirstAt(posting.OrderAt(noon.Add(50*time.Second))+i)] = true
	}
	s.expect(1, "let go from ever to 50, current since 50")
	s.logged.hints = []hintKey{{id: s.numbered(1)}}
	if s.expect(20, ""); len(s.given) > mostGiven {
		t.Errorf("it remembers %d", len(s.given))
	}
}

func TestACrowdWithLogsHearsOfEveryChangeAndSparesTheReplicas(t *testing.T) {
	const followers, seconds, spell = 300, 100, 10
	var looks [seconds/spell + 1]int
	for i := range followers {
		s := newStage(t)
		s.relayed, s.began = true, posting.FirstAt(s.began.Order()+uint64(i*617))
		s.followLogs()
		s.find = func(q quest) finding {
			f := s.answer(q)
			f.relayCount = followers * 2 / 3
			looks[s.now.Sub(noon)/time.Second/spell] += btoi(q.high != shard.Top())
			return f
		}
		s.expect(1, "current since ever")
		for turn := range 30 {
			s.post(5, 0, time.Millisecond)
			s.expect(1, fmt.Sprint(5*turn+1, "-", 5*turn+5))
		}
		s.remove(1)
		s.expect(1, "deleted 1")
		s.post(1, time.Minute, 0)
		s.expect(22, "151-151")
	}
	if most := slices.Max(looks[:]); most > 20*spell {
		t.Errorf("in each %d s, the followers ask the replicas so often: %v", spell, looks)
	}
}

func TestAStreamThatSkipsStillGivesLatePosts(t *testing.T) {
	s := newStage(t)
	s.relayed = true
	s.followLogs()
	s.expect(100, "current since ever")
	s.post(150, 0, time.Millisecond)
	s.expect(20, "51-150, skipped from ever to 100, current since 100")
	s.post(1, time.Minute, 0)
	s.expect(20, "151-151")
}

func TestWithLogsAStreamEndsUpShowingExactlyWhatASearchFinds(t *testing.T) {
	for seed := range uint64(8) {
		s, rng, shown := newStage(t), rand.New(rand.NewPCG(seed, 2)), map[string]bool{}
		s.relayed = seed%2 == 0
		s.followLogs()
		for second := range 420 {
			if s.down = second > 0 && second < 300 && rng.IntN(20) == 0; second > 0 && second < 300 {
				s.post(1+rng.IntN(6), 0, time.Millisecond)
				s.post(rng.IntN(2), time.Duration(rng.IntN(second))*time.Second, 0)
				s.remove(1 + rng.IntN(s.made))
			}
			for _, e := range s.step().events {
				if _, given := shown[e.Post.ID]; e.Kind == api.EventSkipped || e.Kind == api.EventPost && given {
					t.Fatalf("seed %d: it said %+v", seed, e)
				} else if e.Kind != api.EventCurrent {
					shown[e.Post.ID+e.ID] = e.Kind == api.EventPost
				}
			}
		}
		for _, post := range s.posts {
			if deleted := slices.Contains(s.tombstones, post.ID); shown[post.ID.String()] == deleted {
				t.Fatalf("seed %d: post %s is deleted: %t, and shown: %[3]t", seed, post.Text, deleted)
			}
		}
	}
}

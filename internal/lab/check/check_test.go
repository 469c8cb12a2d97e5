package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// busyWorld is random, faultless traffic with ties, backdating, deletes and
// renames, some of them between the pages of one search.
func busyWorld(r *rand.Rand) *world {
	w := newWorld()
	words := func(n int) string {
		all := strings.Fields("rain wind hail snow fog")
		r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return strings.Join(all[:1+r.IntN(n)], " ")
	}
	name := func() string { return []string{"r", "ro", "rob", "robin", "rose", "sam"}[r.IntN(6)] }
	write := func() {
		switch author := fmt.Sprint(r.IntN(8)); r.IntN(5) {
		case 0:
			w.publishAt(author, words(4), w.Run.Epoch.Add(-time.Duration(r.IntN(10))*time.Hour))
		case 1:
			w.publish(author, words(4))
		case 2:
			w.delete(w.posts[r.IntN(len(w.posts))])
		case 3:
			w.update(author, name())
		}
		w.now += time.Duration(r.IntN(8)) * time.Second
	}
	for range 60 {
		w.preload(words(4), time.Duration(r.IntN(10))*time.Hour)
	}
	for range 15 {
		w.peer = r.IntN(3)
		query, prefix, limit := words(3), name(), 1+r.IntN(8)
		for cursor := w.search(query, limit, "").Answer.Next; cursor != ""; cursor = w.search(query, limit, cursor).Answer.Next {
			write()
		}
		for cursor := w.people(prefix, 2, "").Answer.Next; cursor != ""; cursor = w.people(prefix, 2, cursor).Answer.Next {
			write()
		}
		w.readProfile(fmt.Sprint(r.IntN(8)))
	}
	return w
}

func TestFaultlessTrafficPassesAndAnyDroppedPostIsCaught(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := busyWorld(r)
		if result := Run(&w.Record); len(result.Violations) > 0 {
			t.Fatalf("seed %d: %v", seed, result.Violations)
		}
		// The first search was paged to its end, so it owes every lasting post.
		first := slices.IndexFunc(w.Searches[1:], func(s history.Search) bool { return s.Cursor == "" })
		page := &w.Searches[r.IntN(first+1)]
		victim := slices.IndexFunc(page.Answer.Results, func(p *history.Post) bool {
			return slices.Contains(w.posts, p) && slices.ContainsFunc(w.Others[0].Publishes, func(past history.Publish) bool { return past.Receipt.ID == p.ID })
		})
		if victim < 0 || page.Limit == 1 || victim == len(page.Answer.Results)-1 {
			continue
		}
		page.Answer.Results, page.Limit = slices.Delete(page.Answer.Results, victim, victim+1), page.Limit-1
		if result := Run(&w.Record); result.Counts[SilentGap] == 0 {
			t.Errorf("seed %d: a post dropped from %q went unnoticed", seed, page.Query)
		}
	}
}

func TestClasses(t *testing.T) {
	w := newWorld()
	w.preload("left right", 24*time.Hour)
	for i := range deepAfter {
		w.preload("left", time.Duration(i)*time.Second)
		w.preload("right", time.Duration(i)*time.Second)
	}
	w.Add(history.Event{Tag: "#quake", From: time.Minute, To: 2 * time.Minute, Read: true, Written: true})
	w.search("#quake", 20, "")
	w.search("left fog", 20, "")
	w.search("left right", 20, "")
	w.search("left", 20, "").Own = history.Away
	w.now = time.Minute
	quake := w.publish("bob", "#quake")
	w.search("#quake", 20, "").Probe = quake.ID
	w.search("#quake left", 20, "")
	w.now = 75 * time.Second
	w.search("#quake", 20, "")
	w.people("a", 20, "")

	result := Run(&w.Record)
	var got []string
	for _, out := range result.Answers {
		got = append(got, fmt.Sprintf("%s/%v", out.Class, out.Early))
	}
	want := []string{"one word/false", "several words/false", "deep/false", "/false", "/true", "hot tag plus word/true", "hot tag/false", "people/false"}
	if !slices.Equal(got, want) || result.Answers[2].Span != deepAfter+1 || len(result.Violations) > 0 {
		t.Errorf("got %q, span %d and %v; want %q", got, result.Answers[2].Span, result.Violations, want)
	}
	if got := fmt.Sprint(Waits(result.Saves), result.Finds, result.HotAges); got != "[100ms] [201ms] [15.1s]" {
		t.Errorf("saves, finds and ages are %s", got)
	}
}

func TestPendingPostsAreTimedUnlessTheirPeerWentAway(t *testing.T) {
	s := newScene()
	_, saved := s.pending("late")
	s.now += 3 * time.Second
	s.Add(history.Poll{Op: s.op(), Receipt: saved})
	s.pending("stuck")
	p, _ := s.pending("orphan")
	s.Add(history.Poll{Op: history.Op{Own: history.Away}, Receipt: history.Receipt{ID: p.ID}})
	want := []time.Duration{100 * time.Millisecond, 3201 * time.Millisecond, Never}
	if got := Waits(Run(&s.Record).Saves); !slices.Equal(got, want) {
		t.Errorf("saves took %v, want %v", got, want)
	}
}

func TestNoGapIsExcusedAndEachHasItsCauseNamed(t *testing.T) {
	for liars, cause := range map[int]string{1: "not three hostile", 5: "hostile responders"} {
		s := newScene()
		for i := range liars {
			s.Members[i].Hostile = "withhold"
		}
		for len(s.Searches) < 20_000 {
			s.search("fog", 20, "")
		}
		s.hide(s.rain[0])
		s.search("rain", 20, "")
		if r := Run(&s.Record); r.Counts[SilentGap] != 1 || !strings.HasPrefix(r.Violations[0].Cause, cause) {
			t.Errorf("with %d liars: %v", liars, r.Violations)
		}
	}
}

func TestLaterPostsDoNotMakeASearchDeep(t *testing.T) {
	w := newWorld()
	w.preload("rain", time.Hour)
	w.search("rain", 1, "")
	for range deepAfter {
		w.publishAt("bob", "rain", w.Run.Epoch.Add(time.Hour))
	}
	if got := Run(&w.Record).Answers[0]; got.Class != OneWord || got.Span != 1 {
		t.Errorf("it is %q, with a span of %d", got.Class, got.Span)
	}
}

package check

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

func pastResult(past *workload.Past, n int) *history.Post {
	r, _ := past.SignPost(n)
	return &history.Post{ID: r.ID.String(), Author: r.Author.String(), Time: r.ID.Time(), Text: r.Text, Signed: r.Signed(past.Network), Signature: r.Signature()}
}

// loadPast gives the world a described past. It returns the same posts as writes that were saved long ago.
func (w *world) loadPast(posts int, texts ...string) (written history.Record) {
	w.Past = history.Past{Seed: 1, Authors: 3, Posts: posts, Texts: texts, Until: w.Run.Epoch.Add(-time.Hour)}
	past := workload.NewPast(w.Past)
	for n := range posts {
		p := pastResult(past, n)
		w.show(p)
		written.Add(savedLongAgo(p))
	}
	return written
}

// spoiltWorld has posts before, among and at the same time as the past's, deletes of both, and answers
// of which many are wrong. Three machines take its peers in turn.
func spoiltWorld(r *rand.Rand) (w *world, pastAsWrites history.Record) {
	w = newWorld()
	w.Run.Machines = 3
	pastAsWrites = w.loadPast(40+r.IntN(40), "rain wind", "fog", "rain", "hail rain wind", "wind", "snow fog", "rain")
	words := func() string { return []string{"rain", "wind", "rain wind", "fog", "hail wind"}[r.IntN(5)] }
	var gone []*history.Post
	for range 150 {
		w.peer = r.IntN(w.Run.Machines)
		author, victim := fmt.Sprint(w.peer), w.posts[r.IntN(len(w.posts))]
		switch r.IntN(12) {
		case 0:
			w.publish(author, words())
		case 1:
			w.publishAt(author, words(), victim.Time.Add(time.Duration(r.IntN(3)-1)*time.Millisecond))
		case 2:
			w.delete(victim)
			gone = append(gone, victim)
		case 3:
			w.hide(victim)
			w.search(words(), 100, "")
			w.show(victim)
		case 4:
			w.search(words(), 100, "").Query += " from:" + victim.Author
		case 5:
			forged := w.sign(author, victim.Text, victim.Time)
			if r.IntN(2) == 0 {
				forged.ID = victim.ID
			}
			w.searchShowing(forged)
		case 6:
			if len(gone) > 0 {
				w.searchShowing(gone[r.IntN(len(gone))])
			}
		case 7:
			w.update(author, []string{"rob", "robin"}[r.IntN(2)])
			w.people("rob", 20, "")
		case 8:
			w.readProfile(fmt.Sprint(r.IntN(w.Run.Machines))).Answer.Results = nil
		default:
			query, limit := words(), 2+r.IntN(8)
			w.search(query, limit, w.search(query, limit, "").Answer.Next)
		}
		w.now += time.Duration(r.IntN(4)) * time.Second
	}
	return w, pastAsWrites
}

func (w *world) searchShowing(p *history.Post) {
	w.show(p)
	w.search(strings.Fields(p.Text)[0], 100, "")
	w.hide(p)
}

// verdicts is what a result says, in an order that does not depend on the machines.
func verdicts(r *Result) []any {
	var answers []string
	for _, out := range r.Answers {
		out.Search, out.Lookup = nil, nil
		answers = append(answers, fmt.Sprint(out))
	}
	var blamed []string
	for _, v := range r.Violations {
		blamed = append(blamed, fmt.Sprint(v.Kind, v.Op))
	}
	return []any{
		r.Counts, blamed, slices.Sorted(slices.Values(answers)), slices.Sorted(slices.Values(Waits(r.Saves))),
		r.Results, r.Receipts, r.Published,
	}
}

func TestADescribedPastIsCheckedLikeOneThatWasWritten(t *testing.T) {
	found := map[Kind]bool{}
	for seed := range uint64(10) {
		w, written := spoiltWorld(rand.New(rand.NewPCG(seed, 0)))
		described := Run(&w.Record)
		w.Past, w.Others = history.Past{}, []history.Record{written}
		if got, want := verdicts(described), verdicts(Run(&w.Record)); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v\nwant %v", seed, got, want)
		}
		for kind := range described.Counts {
			found[kind] = true
		}
	}
	for _, kind := range []Kind{SilentGap, DeletedBack, Forged, NeverPublished, NotMatching} {
		if !found[kind] {
			t.Errorf("no run had a %q", kind)
		}
	}
}

func own[T any](entries []T, machine int, op func(T) history.Op) []T {
	return slices.DeleteFunc(slices.Clone(entries), func(e T) bool { return op(e).Peer != machine })
}

func summarizeApart(whole *history.Record) (summaries []*Summary) {
	records := make([]history.Record, whole.Run.Machines)
	for m := range records {
		records[m] = history.Record{
			Run: whole.Run, Past: whole.Past,
			Publishes: own(whole.Publishes, m, func(e history.Publish) history.Op { return e.Op }),
			Deletes:   own(whole.Deletes, m, func(e history.Delete) history.Op { return e.Op }),
			Updates:   own(whole.Updates, m, func(e history.Update) history.Op { return e.Op }),
			Searches:  own(whole.Searches, m, func(e history.Search) history.Op { return e.Op }),
			Lookups:   own(whole.Lookups, m, func(e history.Lookup) history.Op { return e.Op }),
		}
		records[m].Run.Machine = m
	}
	for m, record := range records {
		for other := range records {
			if other != m {
				record.Others = append(record.Others, records[other].Writes())
			}
		}
		summaries = append(summaries, Summarize(&record))
	}
	return summaries
}

func TestMachinesFindTogetherWhatOneCheckerWould(t *testing.T) {
	for seed := range uint64(10) {
		w, _ := spoiltWorld(rand.New(rand.NewPCG(seed, 1)))
		record, merged, err := Merge(summarizeApart(&w.Record))
		if got, want := verdicts(merged), verdicts(Run(&w.Record)); err != nil || len(record.Lost) > 0 || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: error %v, lost %v, got %v\nwant %v", seed, err, record.Lost, got, want)
		}
	}
}

func TestMergingNoticesAbsentAndStraySummaries(t *testing.T) {
	w, _ := spoiltWorld(rand.New(rand.NewPCG(1, 2)))
	summaries := summarizeApart(&w.Record)
	if record, _, err := Merge(summaries[1:]); err != nil || !slices.Equal(record.Lost, []int{0}) {
		t.Errorf("without machine 0: %v, %v", record, err)
	}
	if _, _, err := Merge(append(summaries, summaries[1])); err == nil {
		t.Error("a machine was counted twice")
	}
	summaries[2].Record.Run.Seed++
	if _, _, err := Merge(summaries); err == nil {
		t.Error("a summary of another run was taken")
	}
}

func TestOnlyTheAuthorsOfALostMachineMayHaveChangedTheirNamesUnheard(t *testing.T) {
	for lost, want := range map[int]int{1: 0, 2: 1} {
		w := newWorld()
		w.Run.Machines, w.Lost = 3, []int{lost}
		w.Past = history.Past{
			Seed: 1, Authors: 2, Profiles: 2, Version: 1, Texts: []string{"old"}, Until: w.Run.Epoch.Add(-time.Hour),
		}
		w.lookUp(history.Lookup{Query: workload.NewPast(w.Past).Author(1).Profile.Username})
		if got := Run(&w.Record).Counts[SilentGap]; got != want {
			t.Errorf("with machine %d lost, an answer that lacks an author of machine 1 makes %d silent gaps, want %d",
				lost, got, want)
		}
	}
}

package report

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
)

// The names of spreads that are not a class.
const (
	allSearches = "all but deep"
	early       = "event's first 10 s"
	earlyHot    = "hot tag in the first 10 s"
	untilSaved  = "publish until saved"
	untilFound  = "publish until findable"
	hotAge      = "age of the hot tag's newest result"
)

var classes = []check.Class{
	check.OneWord, check.SeveralWords, check.HotTag, check.HotPlusWord, check.People, check.Deep,
	check.EitherWord, check.AmongAuthors, check.AuthorsAlone, check.Loose, check.Timeline,
}

// Answers counts the searches that were timed: those of the open loop whose own
// peer was awake and honest.
type Answers struct {
	Timed   int `json:"timed"`
	Failed  int `json:"failed"`
	Partial int `json:"partial"`
	// Causes divides up the partial ones.
	Causes map[check.Cause]int `json:"partial_by_cause"`
	// Of those that lack a due post, the ones that say so and the ones that do not.
	Flagged int `json:"lacking_flagged"`
	Silent  int `json:"lacking_silent"`
	// SilentInAll also counts probes, audits and peers that were away.
	SilentInAll int `json:"lacking_silent_in_all"`
}

func countAnswers(outcomes []check.Outcome) Answers {
	a := Answers{Causes: map[check.Cause]int{}}
	for _, out := range outcomes {
		a.add(out)
	}
	return a
}

func (a *Answers) add(out check.Outcome) {
	if out.Silent {
		a.SilentInAll++
	}
	if !slices.Contains(classes, out.Class) {
		return
	}
	a.Timed++
	if out.Partial {
		a.Partial++
		a.Causes[out.Cause]++
	}
	switch {
	case out.Failed:
		a.Failed++
	case out.Silent:
		a.Silent++
	case out.Lacking:
		a.Flagged++
	}
}

// wait counts an answer that lacks a due post as infinitely slow, flagged or not.
func wait(out check.Outcome) time.Duration {
	if out.Lacking || out.Failed {
		return check.Never
	}
	return out.Wait
}

func isOrdinary(out check.Outcome) bool {
	return out.Class != check.Deep && slices.Contains(classes, out.Class)
}

func (r *Report) spread(name string, keep func(check.Outcome) bool) Spread {
	var waits []time.Duration
	for _, out := range r.result.Answers {
		if keep(out) {
			waits = append(waits, wait(out))
		}
	}
	return spreadOf(name, waits)
}

// SearchWaits is the waits of all ordinary searches but the deep ones.
func (r *Report) SearchWaits() Spread { return r.spread(allSearches, isOrdinary) }

// SaveWaits is the waits of posts until they were saved.
func (r *Report) SaveWaits() Spread { return spreadOf(untilSaved, check.Waits(r.result.Saves)) }

func (r *Report) measureWaits() {
	waits := []Spread{r.SearchWaits()}
	for _, class := range classes {
		waits = append(waits, r.spread(string(class), func(out check.Outcome) bool { return out.Class == class }))
	}
	waits = append(waits,
		r.spread(early, func(out check.Outcome) bool { return out.Early && isOrdinary(out) }),
		r.spread(earlyHot, func(out check.Outcome) bool {
			return out.Early && (out.Class == check.HotTag || out.Class == check.HotPlusWord)
		}))
	r.Waits = measured(waits...)
	r.Writes = measured(r.SaveWaits(), spreadOf(untilFound, r.result.Finds), spreadOf(hotAge, r.result.HotAges))
}

func measured(spreads ...Spread) []Spread {
	var kept []Spread
	for _, s := range spreads {
		if s.Count > 0 {
			kept = append(kept, s)
		}
	}
	return kept
}

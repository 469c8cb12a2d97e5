package workload

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
)

// maxLearned bounds the texts that query words are drawn from.
const maxLearned = 200_000

// vocabulary holds only words whose matches the checker can be sure of.
type vocabulary struct {
	words   []string
	ranked  []int32   // words, commonest first
	ranks   []int32   // by word, its place in ranked
	zipf    []float64 // running sum of 1/rank
	holders [][]int32 // by word, the texts that hold it
	texts   [][]int32 // by text, its words
}

func learn(count int, text func(int) string) (*vocabulary, error) {
	v := &vocabulary{texts: make([][]int32, min(count, maxLearned))}
	numbers := map[string]int32{}
	for i := range v.texts {
		for _, word := range match.Words(text(i)) {
			n, ok := numbers[word]
			if !ok {
				n = int32(len(v.words))
				numbers[word] = n
				v.words, v.ranked, v.holders = append(v.words, word), append(v.ranked, n), append(v.holders, nil)
			}
			v.holders[n] = append(v.holders[n], int32(i))
			v.texts[i] = append(v.texts[i], n)
		}
	}
	if len(v.words) == 0 {
		return nil, errors.New("the posts hold no word to search for")
	}
	slices.SortFunc(v.ranked, func(a, b int32) int {
		return cmp.Or(cmp.Compare(len(v.holders[b]), len(v.holders[a])), cmp.Compare(a, b))
	})
	sum := 0.0
	v.ranks = make([]int32, len(v.words))
	for rank, word := range v.ranked {
		v.ranks[word] = int32(rank)
		sum += 1 / float64(rank+1)
		v.zipf = append(v.zipf, sum)
	}
	return v, nil
}

func (v *vocabulary) draw(r *rand.Rand) int32 {
	rank, _ := slices.BinarySearch(v.zipf, r.Float64()*v.zipf[len(v.zipf)-1])
	return v.ranked[rank]
}

func (v *vocabulary) query(r *rand.Rand, fixedLength int) string {
	return v.spell(v.queryWords(r, fixedLength))
}

func (v *vocabulary) spell(words []int32) string {
	spelled := make([]string, len(words))
	for i, word := range words {
		spelled[i] = v.words[word]
	}
	return strings.Join(spelled, " ")
}

// queryWords draws an ordinary search: its first word by rank, and the others from a
// post that holds the first, or one time in ten by rank too.
func (v *vocabulary) queryWords(r *rand.Rand, fixedLength int) []int32 {
	length := 4
	switch share := r.IntN(100); {
	case fixedLength > 0:
		length = fixedLength
	case share < 55:
		length = 1
	case share < 55+28:
		length = 2
	case share < 55+28+12:
		length = 3
	}
	first := v.draw(r)
	words := []int32{first}
	companions := v.texts[pick(r, v.holders[first])]
	alone := r.IntN(10) == 0
	// A short post runs out of new words, and a tiny vocabulary may too.
	const patience = 16
	for try := 0; len(words) < length && try < 4*patience; try++ {
		next := pick(r, companions)
		if alone || try >= patience {
			next = v.draw(r)
		}
		if !slices.Contains(words, next) {
			words = append(words, next)
		}
	}
	return words
}

// hotQuery adds a second word a quarter of the time.
func (v *vocabulary) hotQuery(r *rand.Rand, tag string) string {
	if r.IntN(4) > 0 {
		return tag
	}
	return tag + " " + v.words[v.besideTag(r)]
}

// besideTag draws that word. Hot posts are ordinary texts with the tag added, so it comes from one of those.
func (v *vocabulary) besideTag(r *rand.Rand) int32 {
	if words := pick(r, v.texts); len(words) > 0 {
		return pick(r, words)
	}
	return v.draw(r)
}

func (w *Workload) longListQuery(r *rand.Rand) string {
	lists := w.cfg.LongLists
	n := r.IntN(len(lists))
	switch {
	case r.IntN(2) == 0:
		return lists[n].Word
	case len(lists) > 1:
		return lists[n].Word + " " + lists[(n+1)%len(lists)].Word
	}
	return lists[n].Word + " " + w.vocabulary.words[w.vocabulary.draw(r)]
}

// peopleQuery is a whole name or the start of one.
func (w *Workload) peopleQuery(r *rand.Rand) string {
	name := w.typedName(r.IntN(w.Authors()), 0)
	if r.IntN(4) == 0 {
		name = w.typedName(r.IntN(w.restless()), r.IntN(namesPerAuthor))
	}
	if r.IntN(2) == 0 {
		return name
	}
	return name[:1+r.IntN(len(name))]
}

// Query draws an ordinary search.
func (w *Workload) Query(r *rand.Rand) string { return w.vocabulary.query(r, 0) }

// AuditQueries draws n ordinary searches, for after the run. Each machine has its own, or they would make a crowd.
func (w *Workload) AuditQueries(n, machine int) []string {
	r := w.random(forAudit, machine)
	queries := make([]string, n)
	for i := range queries {
		queries[i] = w.vocabulary.query(r, 0)
	}
	return queries
}

// FindQuery makes a query that finds the post with this text and time through
// one of its words. There is none for a post with no clear word.
func FindQuery(text string, at time.Time) (query string, ok bool) {
	words := match.Words(text)
	if len(words) == 0 {
		return "", false
	}
	at = at.UTC()
	return words[mix(uint64(at.UnixNano()))%uint64(len(words))] +
		" since:" + at.Format(time.RFC3339Nano) + " until:" + at.Add(time.Millisecond).Format(time.RFC3339Nano), true
}

func isOneWord(s string) bool { return slices.Contains(match.Words(s), s) }

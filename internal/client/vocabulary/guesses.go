package vocabulary

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// edge pads a word at both ends.
	edge = ' '
	// mostGuessed bounds the letters of a word that gets guesses.
	mostGuessed = 30
)

// A run is up to four letters in a row. Zeros fill the rest.
type run [4]rune

// letterModel is a character n-gram model of the common terms.
type letterModel struct {
	counts map[run]float64
	// after has the letters that have followed each one, and so are of its script.
	after map[rune][]rune
}

// Guesses returns up to n strings that are one typo from a folded word, and are spelled most as the common terms are.
// They are for rare words, which no list has. Most are no words.
func (c Common) Guesses(typed string, n int) []string {
	word := []rune(strings.TrimPrefix(typed, "#"))
	isNoLetter := func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark) }
	if len(c) == 0 || len(word) <= leastForOneTypo || len(word) > mostGuessed || slices.ContainsFunc(word, isNoLetter) {
		return nil
	}
	model, scores := c.letterModel(), map[string]float64{}
	sign := strings.TrimSuffix(typed, string(word))
	// A typo of a kind that can be made in more ways is less likely to have been made in this one.
	add := func(ways float64, parts ...[]rune) {
		guess := slices.Concat(parts...)
		scores[sign+string(guess)] = model.logOdds(guess) - math.Log(ways)
	}
	const keys = 26
	previous := edge
	for i := range len(word) + 1 {
		for _, letter := range model.after[previous] {
			if add(1, word[:i], []rune{letter}, word[i:]); i < len(word) {
				add(keys, word[:i], []rune{letter}, word[i+1:])
			}
		}
		if i < len(word) {
			previous = word[i]
			add(keys, word[:i], word[i+1:])
		}
		if i+1 < len(word) {
			add(1, word[:i], []rune{word[i+1], word[i]}, word[i+2:])
		}
	}
	delete(scores, typed)
	guesses := slices.SortedFunc(maps.Keys(scores), func(a, b string) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(a, b))
	})
	guesses = slices.DeleteFunc(guesses, func(guess string) bool { return !text.IsWord(guess) })
	return guesses[:min(n, len(guesses))]
}

// runs yields each letter of a word, and then its end, together with the letters before it.
func runs(word []rune) iter.Seq[run] {
	return func(yield func(run) bool) {
		last := run{edge, edge, edge, edge}
		for _, letter := range append(slices.Clip(word), edge) {
			if last = (run{last[1], last[2], last[3], letter}); !yield(last) {
				return
			}
		}
	}
}

// tails yields a run's last letter, its last two and so on, each with its context, which lacks the last.
func (r run) tails() iter.Seq2[run, run] {
	return func(yield func(tail, context run) bool) {
		var tail run
		for i := len(r) - 1; i >= 0; i-- {
			tail[i] = r[i]
			if !yield(tail, run{tail[0], tail[1], tail[2]}) {
				return
			}
		}
	}
}

func (c Common) letterModel() letterModel {
	model := letterModel{map[run]float64{}, map[rune][]rune{}}
	for term := range c {
		for r := range runs([]rune(strings.TrimPrefix(term, "#"))) {
			if model.counts[run{2: r[2], 3: r[3]}] == 0 && r[3] != edge {
				model.after[r[2]] = append(model.after[r[2]], r[3])
			}
			for tail, context := range r.tails() {
				model.counts[tail]++
				model.counts[context]++
			}
		}
	}
	return model
}

// logOdds smooths each run's count with that of the next shorter run.
func (m letterModel) logOdds(word []rune) (sum float64) {
	const smoothing, unseen = 8, 0.01
	for r := range runs(word) {
		odds := unseen
		for tail, context := range r.tails() {
			odds = (m.counts[tail] + smoothing*odds) / (m.counts[context] + smoothing)
		}
		sum += math.Log(odds)
	}
	return sum
}

package workload

import (
	"math"
	"math/rand/v2"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	year = 365 * 24 * time.Hour
	// pastMargin keeps past posts older than any clock that the lab sets wrong.
	pastMargin = time.Hour
	// One in longListOverlap posts of a long list also holds the next list's
	// word, so a page for both words spans at most about 80,000 postings.
	longListOverlap = 4000
)

// PastPost is a post to load before the run.
type PastPost struct {
	Author int
	Time   time.Time // in whole milliseconds
	Text   string
}

// PastCount is the number of past posts, those of long lists included.
func (w *Workload) PastCount() int { return w.past }

// Past makes the i-th past post. They come in no order of time.
func (w *Workload) Past(i int) PastPost {
	r := w.random(forPast, i)
	age := pastMargin + time.Duration(r.Int64N(int64(year-pastMargin)))
	// Squaring makes a few authors far busier than the rest.
	post := PastPost{
		Author: int(math.Pow(r.Float64(), 2) * float64(w.Authors())),
		Time:   w.cfg.Epoch.Add(-age).Truncate(time.Millisecond).UTC(),
	}
	if i < w.ordinary {
		post.Text = w.text(i)
		return post
	}
	i -= w.ordinary
	lists := w.cfg.LongLists
	for n, list := range lists {
		if i >= list.Posts {
			i -= list.Posts
			continue
		}
		// A short text, so that the other words' lists keep their length.
		post.Text = list.Word + " " + word(r.IntN(inventedWords))
		if len(lists) > 1 && r.IntN(longListOverlap) == 0 {
			post.Text += " " + lists[(n+1)%len(lists)].Word
		}
		break
	}
	return post
}

// text is the i-th of the run's texts: past posts first, then live ones.
func (w *Workload) text(i int) string {
	r := w.random(forTexts, i)
	if w.cfg.Corpus == nil {
		return w.inventText(r)
	}
	texts := w.cfg.Corpus.texts
	rest := texts[(mix(w.cfg.Seed)%uint64(len(texts))+uint64(i))%uint64(len(texts))]
	// Corpora hide every handle behind @user, which would be the hottest term.
	var b strings.Builder
	for {
		before, after, found := strings.Cut(rest, "@user")
		b.WriteString(before)
		if !found {
			return clip(b.String(), maxPostChars)
		}
		b.WriteString(w.mention(r))
		rest = after
	}
}

func (w *Workload) mention(r *rand.Rand) string {
	return "@" + w.username(skewed(r, w.Authors(), 50), 0)
}

func clip(s string, chars int) string {
	if utf8.RuneCountInString(s) <= chars {
		return s
	}
	return string([]rune(s)[:chars])
}

// Invented texts follow 200,000 real posts: 13 words each, the commonest word in
// 18% of them and the hundredth in 1%, a third with a hashtag, a third with a
// mention, and one in twenty in an unspaced script.
const (
	inventedWords = 400_000
	wordSkew      = 5.5
)

func (w *Workload) inventText(r *rand.Rand) string {
	var b strings.Builder
	if r.IntN(3) == 0 {
		b.WriteString(w.mention(r) + " ")
	}
	unspaced := r.IntN(20) == 0
	for n := range 3 + r.IntN(11) + r.IntN(11) {
		if unspaced {
			b.WriteRune('一' + rune(skewed(r, 3000, wordSkew)))
			continue
		}
		next := word(skewed(r, inventedWords, wordSkew))
		switch style := r.IntN(100); {
		case n == 0 || style < 5:
			next = strings.ToUpper(next[:1]) + next[1:]
		case style < 7:
			next = strings.Replace(next, "e", "é", 1)
		case style < 14:
			next += pick(r, []string{",", ".", "!", "?", " 🌊"})
		}
		b.WriteString(next + " ")
	}
	text := strings.TrimSpace(b.String())
	if r.IntN(3) == 0 {
		text += " #" + word(100+skewed(r, inventedWords/10, 20))
	}
	return text
}

// skewed draws a rank below n with a chance in proportion to 1/(rank+flatness).
func skewed(r *rand.Rand, n int, flatness float64) int {
	return min(n-1, int(flatness*math.Pow((float64(n)+flatness)/flatness, r.Float64())-flatness))
}

// word spells a number in syllables, so common words are short.
func word(n int) string {
	const consonants, vowels = "tnsrldmkbgpvfhzw", "aeiou"
	var b []byte
	for n++; n > 0; n = (n - 1) / (len(consonants) * len(vowels)) {
		syllable := (n - 1) % (len(consonants) * len(vowels))
		b = append(b, consonants[syllable%len(consonants)], vowels[syllable%len(vowels)])
	}
	return string(b)
}

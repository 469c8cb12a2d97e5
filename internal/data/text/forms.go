package text

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/arabic"
	"github.com/blevesearch/snowballstem/danish"
	"github.com/blevesearch/snowballstem/dutch"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/finnish"
	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/german"
	"github.com/blevesearch/snowballstem/hungarian"
	"github.com/blevesearch/snowballstem/irish"
	"github.com/blevesearch/snowballstem/italian"
	"github.com/blevesearch/snowballstem/norwegian"
	"github.com/blevesearch/snowballstem/portuguese"
	"github.com/blevesearch/snowballstem/romanian"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
	"github.com/blevesearch/snowballstem/swedish"
	"github.com/blevesearch/snowballstem/tamil"
	"github.com/blevesearch/snowballstem/turkish"
	"golang.org/x/text/unicode/norm"
)

// The index has words, not stems, and a stemmer runs only one way. So a language's commonest endings
// give guesses, and its Snowball stemmer keeps those that have the word's stem.

type language struct {
	tag  string
	stem func(*snowballstem.Env) bool
	// script is what its words begin with, and marks are letters that give it away.
	script, marks *regexp.Regexp
	guess         func(word string) []string
}

var (
	latin      = regexp.MustCompile(`^\p{Latin}`)
	cyrillic   = regexp.MustCompile(`^\p{Cyrillic}`)
	arabicWord = regexp.MustCompile(`^\p{Arabic}`)
	tamilWord  = regexp.MustCompile(`^\p{Tamil}`)
	plainASCII = regexp.MustCompile(`^[a-z]+$`)
)

var languages = []language{
	{"en", english.Stem, plainASCII, plainASCII, englishForms},
	{"ar", arabic.Stem, arabicWord, arabicWord, endings("ة ات", "- ات ون ين")},
	{"da", danish.Stem, latin, regexp.MustCompile(`[æø]`), endings("- e en er et ne ene erne ede")},
	{"de", german.Stem, latin, regexp.MustCompile(`[äöüß]`), endings("- e en er es s em ern")},
	{"es", spanish.Stem, latin, regexp.MustCompile(`[ñáíóú]`),
		endings("o os a as ar an ado ando", "- es", "e es er en ir ido iendo", "- s")},
	{"fi", finnish.Stem, latin, nil, endings("- t n a ssa sta lla lle ä ssä", "a at an aa assa asta alla")},
	{"fr", french.Stem, latin, regexp.MustCompile(`[àâèéêîôûç]`),
		endings("al aux ale ales", "eau eaux", "er e es ez ée ées ant ait", "ir i is it ie", "- s e es")},
	{"ga", irish.Stem, latin, nil, endings("- aíocht íocht", "eacht eachta", "acht achta", "aimid adh ann")},
	{"hu", hungarian.Stem, latin, regexp.MustCompile(`[őű]`), endings("- k ak ek ok t at et ban ben")},
	{"it", italian.Stem, latin, regexp.MustCompile(`[ìò]`), endings("co chi ca che", "o i a e are ato ando ano")},
	{"nl", dutch.Stem, latin, nil, endings("heid heden", "- en e s")},
	{"no", norwegian.Stem, latin, nil, endings("- e en er et ene a")},
	{"pt", portuguese.Stem, latin, regexp.MustCompile(`[ãõç]`),
		endings("ção ções", "o os a as ar am ado ando ou", "- es", "e es er em ir ido eu", "- s")},
	{"ro", romanian.Stem, latin, regexp.MustCompile(`[ășțşţ]`), endings("a e ei ele elor i", "- ul ului i ii ilor e ele")},
	{"ru", russian.Stem, cyrillic, cyrillic, endings("ый ая ое ые ого ой ом ых ую", "ий ая ое ие ого ой ом их ую",
		"ать ает ают аю ал ала али", "ить ит ят ил ила или", "- а и ы у е ов ом ой ами", "я и ь ю ей е",
		"о а у ом е ами")},
	{"sv", swedish.Stem, latin, regexp.MustCompile(`å`), endings("a an or orna ar ade at", "- en ar er arna erna e")},
	{"ta", tamil.Stem, tamilWord, tamilWord, endings("ம் ங்கள் த்தில்", "- கள் க்கு யில்")},
	{"tr", turkish.Stem, latin, regexp.MustCompile(`[ğışçöü]`), endings("- lar ler ları leri da de dan den i")},
}

// beforeStemming rewrites the regular forms that a stemmer would part from their word.
var beforeStemming = map[string]struct {
	from *regexp.Regexp
	to   string
}{
	"en": {regexp.MustCompile(`^(bus|gas)es$|^(add|ebb|egg|err)(?:ed|ing)$`), "$1$2"},
	"ar": {regexp.MustCompile(`ات$`), "ة"},
	"pt": {regexp.MustCompile(`ções$`), "ção"},
	"ru": {regexp.MustCompile(`ё`), "е"},
}

// endings returns a guesser that swaps one ending of a set for the others. "-" is no ending.
func endings(sets ...string) func(string) []string {
	return func(word string) []string {
		var each [][]string
		for _, set := range sets {
			all := strings.Split(strings.ReplaceAll(set, "-", ""), " ")
			for cut := range word + " " {
				if utf8.RuneCountInString(word[:cut]) > 1 && slices.Contains(all, word[cut:]) {
					for i := range all {
						all[i] = word[:cut] + all[i]
					}
					each = append(each, all)
					break
				}
			}
		}
		return inTurns(each)
	}
}

// inTurns returns the first of each list, then the second, and so on.
func inTurns(lists [][]string) (all []string) {
	for turn := range len(slices.Concat(lists...)) {
		for _, list := range lists {
			if turn < len(list) {
				all = append(all, list[turn])
			}
		}
	}
	return all
}

// languagesOf returns those of the tags that a word can be in. Failing these, its letters decide.
func languagesOf(word string, tags []string) (found []language) {
	for _, l := range languages {
		isNamed := slices.ContainsFunc(tags, func(tag string) bool { return primaryOf(tag) == l.tag })
		if isNamed && l.script.MatchString(word) {
			found = append(found, l)
		}
	}
	if found == nil {
		return languageByMarks(word)
	}
	// Speakers of any language search in English too, but its verbs' endings would crowd out their own.
	if found[0].tag != "en" && plainASCII.MatchString(word) {
		found = append(found, language{tag: "en", stem: english.Stem, guess: likelyEnglishForms})
	}
	return found
}

// languageByMarks returns the language that most of a word's letters give away, if any does.
func languageByMarks(word string) (found []language) {
	most := 0
	for _, l := range languages {
		if l.marks == nil {
			continue
		}
		if n := len(l.marks.FindAllString(word, -1)); n > most {
			found, most = []language{l}, n
		}
	}
	return found
}

func primaryOf(tag string) string {
	primary, _, _ := strings.Cut(strings.ToLower(tag), "-")
	if primary == "nb" || primary == "nn" {
		return "no"
	}
	return primary
}

func (l language) stemOf(word string) string {
	if r, found := beforeStemming[l.tag]; found {
		word = r.from.ReplaceAllString(word, r.to)
	}
	env := snowballstem.NewEnv(word)
	l.stem(env)
	return string(fold(nil, env.Current()))
}

// leastInflected letters has the shortest word that gets other forms.
const leastInflected = 3

// formsOf returns the forms of a word besides the known ones, the likeliest first. Its languages take turns.
func formsOf(typed string, tags, known []string) (forms []string) {
	word := strings.ToLower(norm.NFC.String(typed))
	if length := utf8.RuneCountInString(word); length < leastInflected || length > 30 {
		return nil
	}
	var each [][]string
	for _, l := range languagesOf(word, tags) {
		stem := l.stemOf(word)
		each = append(each, slices.DeleteFunc(l.guess(word), func(guess string) bool { return l.stemOf(guess) != stem }))
	}
	seen := map[string]bool{string(fold(nil, word)): true}
	for _, form := range known {
		seen[string(fold(nil, form))] = true
	}
	for _, form := range inTurns(each) {
		if folded := string(fold(nil, form)); !seen[folded] {
			forms, seen[folded] = append(forms, form), true
		}
	}
	return forms
}

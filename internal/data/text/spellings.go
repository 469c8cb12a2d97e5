package text

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A respelling is a stretch of a pattern's tokens that a post may spell in other ways. These have other
// terms, so a search reads a shard for each spelling, and the lists here are kept short.
type respelling struct {
	from, to int // to is excluded
	others   []pattern
}

// tie stands in a query for a half-space, which folding would drop: the words may be joined or apart.
const tie = "⁀"

// markTies keeps the places in a query where the second reading of a post would part two words.
func markTies(query string) string {
	var marked strings.Builder
	var last rune
	for i, r := range query {
		next, _ := utf8.DecodeRuneInString(query[i+utf8.RuneLen(r):])
		if isArabic(last) && (r == zeroWidthNonJoiner && isArabic(next) || r >= 0xfdf0 && standsForWords(r)) {
			marked.WriteString(tie)
		}
		marked.WriteRune(r)
		last = r
	}
	return marked.String()
}

var tiedTag = regexp.MustCompile(`[#@][^ ]*`)

// untie joins the words that can only be joined: in a tag, or in an exclusion, which goes by the letter.
func untie(c clause) string {
	join := func(s string) string { return strings.ReplaceAll(s, tie, "") }
	if c.negated {
		return join(c.body)
	}
	return tiedTag.ReplaceAllStringFunc(c.body, join)
}

func (p pattern) findChoices() (choices []respelling) {
	for i := 0; i < len(p.tokens); {
		to, spellings := p.spellingsAt(i)
		c, typed := respelling{from: i, to: to}, string(p.stretch(i, to))
		for n, spelling := range spellings {
			if spelling != typed && !slices.Contains(spellings[:n], spelling) {
				c.others = append(c.others, p.respelled(c, spelling))
			}
		}
		if len(c.others) > 0 {
			choices = append(choices, c)
		}
		i = to
	}
	return choices
}

// respelled returns a pattern of another spelling. It keeps the signs that are part of a name, as in 1200+.
func (p pattern) respelled(c respelling, spelling string) pattern {
	first, last := p.tokens[c.from], p.tokens[c.to-1]
	if first.edges&signed != 0 {
		spelling = string(p.folded[first.start-1]) + spelling
	}
	if last.edges&suffixed != 0 {
		spelling += string(suffixOf(p.folded, last))
	}
	other := newPattern(spelling)
	other.tokens[0].edges |= first.edges &^ trailing
	other.tokens[len(other.tokens)-1].edges |= last.edges & trailing
	return other
}

// stretch returns the text of some tokens, with the whole of a tag that they start.
func (p pattern) stretch(from, to int) []byte {
	if t := p.tokens[from]; t.tagEnd > 0 {
		return t.tagIn(p.folded)
	}
	return p.folded[p.tokens[from].start:p.tokens[to-1].end]
}

// spellingsAt returns the end of the word that starts at token i, and the ways to write it.
func (p pattern) spellingsAt(i int) (to int, spellings []string) {
	extend := func(goesOn func(next int) bool) {
		for to = i + 1; to < len(p.tokens) && goesOn(to); {
			to++
		}
	}
	first, _ := utf8.DecodeRune(p.tokens[i].in(p.folded))
	switch t := p.tokens[i]; {
	case t.tagEnd > 0:
		extend(func(next int) bool { return p.tokens[next].start < t.tagEnd })
		if tag := string(p.stretch(i, to)); t.isHashtag(p.folded) {
			spellings = append(finalLetters(toArabicKeys.Replace(tag)),
				toUrduKeys.Replace(tag), withoutChillus.Replace(tag), strings.Map(toHiragana, tag), strings.Map(toKatakana, tag))
		}
	case kanaOf(first) != 0:
		extend(func(next int) bool {
			r, _ := utf8.DecodeRune(p.tokens[next].in(p.folded))
			return len(p.gap(next)) == 0 && (kanaOf(r) == kanaOf(first) || r == 'ー')
		})
		run := string(p.stretch(i, to))
		spellings = []string{strings.Map(toHiragana, run), strings.Map(toKatakana, run)}
		if twin, found := loneKana[run]; found {
			spellings = append(spellings, twin)
		}
	case p.isRepeated(i):
		to, spellings = i+2, []string{p.word(i) + p.word(i), p.word(i) + iterationMark}
	case t.class == letter:
		extend(func(next int) bool {
			gap := string(p.gap(next))
			return p.tokens[next].class == letter && (gap == "'" || gap == tie)
		})
		spellings = wordSpellings(string(p.stretch(i, to)))
	default:
		to = i + 1
	}
	return to, spellings
}

// iterationMark repeats the Han character before it.
const iterationMark = "々"

func (p pattern) isRepeated(i int) bool {
	first, _ := utf8.DecodeRune(p.tokens[i].in(p.folded))
	return isCommonHan(first) && i+1 < len(p.tokens) && len(p.gap(i+1)) == 0 &&
		(p.word(i+1) == p.word(i) || p.word(i+1) == iterationMark)
}

// loneKana stand in place names and counters, in either size.
var loneKana = map[string]string{"ケ": "ヶ", "ヶ": "ケ"}

// A Yiddish keyboard has one key for each of three pairs of letters.
var (
	withLigatures    = strings.NewReplacer("וו", "װ", "וי", "ױ", "יי", "ײ")
	withoutLigatures = strings.NewReplacer("װ", "וו", "ױ", "וי", "ײ", "יי")
)

// Text from a PDF may have a radical for the character that looks like it. Folding mends only the Kangxi radicals.
var radicals, radicalsCharacters = []rune("⺠⻁⻄⻅⻆⻉⻋⻑⻓⻔⻘⻙⻚⻛⻜⻝⻢⻣⻤⻥⻦⻧⻨⻩⻫⻬⻭⻮⻯⻰⻲"),
	[]rune("民虎西见角贝车長长门青韦页风飞食马骨鬼鱼鸟卤麦黄斉齐歯齿竜龙亀")

func fromRadical(r rune) rune {
	if i := slices.Index(radicals, r); i >= 0 {
		return radicalsCharacters[i]
	}
	return r
}

var joiners = strings.NewReplacer("'", "", tie, "")

func wordSpellings(word string) []string {
	first, _ := utf8.DecodeRuneInString(word)
	joined := joiners.Replace(word)
	switch {
	case slices.Contains(falseContractions, word):
		return nil
	case isArabic(first):
		return append(arabicSpellings(toArabicKeys.Replace(joined)), joined, toUrduKeys.Replace(joined))
	case joined != word:
		return []string{joined}
	case isDigit([]byte(word), 0):
		return numberSpellings(word)
	}
	if spelled, found := contractionsByLetters[word]; found {
		return []string{spelled}
	}
	if apart := withoutLigatures.Replace(word); withLigatures.Replace(apart) != apart {
		return []string{apart, withLigatures.Replace(apart)}
	}
	return []string{withoutChillus.Replace(word)}
}

// An Urdu keyboard has its own code points for heh and ta marbuta.
var (
	toUrduKeys   = strings.NewReplacer("ه", "ہ", "ة", "ۃ")
	toArabicKeys = strings.NewReplacer("ہ", "ه", "ۃ", "ة")
)

// Malayalam's chillus and Bengali's khanda ta have code points, and are also typed as a consonant, a virama
// and a joiner. Folding drops the joiner.
var (
	withoutChillus = strings.NewReplacer("ൺ", "ണ്", "ൻ", "ന്", "ർ", "ര്", "ൽ", "ല്", "ൾ", "ള്", "ൿ", "ക്", "ৎ", "ত্")
	withChillus    = strings.NewReplacer("ണ്\u200d", "ൺ", "ന്\u200d", "ൻ", "ര്\u200d", "ർ", "ല്\u200d", "ൽ",
		"ള്\u200d", "ൾ", "ക്\u200d", "ൿ", "ত্\u200d", "ৎ")
)

var contractionsByLetters = func() map[string]string {
	spelled := map[string]string{}
	for _, word := range contractions {
		spelled[joiners.Replace(word)] = word
	}
	return spelled
}()

// unfoldedSpellings returns those that follow from what folding drops, so that no replica could find them.
func unfoldedSpellings(typed string) []string {
	if other := strings.Map(fromRadical, withChillus.Replace(typed)); other != typed {
		return []string{other}
	}
	return linkSpellings(typed)
}

// arabicSpellings adds the article. The other prefixes are too many to ask for, and are indexed instead.
func arabicSpellings(word string) []string {
	spellings := finalLetters(word)
	// "له" is not the start of "الله".
	if letters := utf8.RuneCountInString(word); strings.HasPrefix(word, article) || letters < 2 || letters == 2 && strings.HasPrefix(word, "ل") {
		return spellings
	}
	for _, spelling := range spellings {
		spellings = append(spellings, article+spelling)
	}
	return spellings
}

// finalLetters returns a word, and its twin if it ends in a letter that people type with or without its dots.
func finalLetters(word string) []string {
	last, size := utf8.DecodeLastRuneInString(word)
	if twin, found := map[rune]string{'ة': "ه", 'ه': "ة", 'ى': "ي", 'ي': "ى"}[last]; found {
		return []string{word, word[:len(word)-size] + twin}
	}
	return []string{word}
}

// A number of four digits or more: its whole part, its fraction and its unit. Three digits after
// a sign are taken for thousands.
var (
	pointNumber = regexp.MustCompile(`^([1-9]\d{3,14}|[1-9]\d{0,2}(?:,\d{2,3}){0,3},\d{3})(\.\d\d?)?(\pL*)$`)
	commaNumber = regexp.MustCompile(`^([1-9]\d{3,14}|[1-9]\d{0,2}(?:\.\d{3}){1,4})(,\d\d?)?(\pL*)$`)
)

func numberSpellings(word string) []string {
	parts := pointNumber.FindStringSubmatch(word)
	if parts == nil {
		if parts = commaNumber.FindStringSubmatch(word); parts == nil {
			return nil
		}
	}
	digits := strings.NewReplacer(",", "", ".", "").Replace(parts[1])
	point, comma := strings.Replace(parts[2], ",", ".", 1)+parts[3], strings.Replace(parts[2], ".", ",", 1)+parts[3]
	return []string{
		digits + parts[2] + parts[3], grouped(digits, ",", 3) + point, grouped(digits, ".", 3) + comma,
		grouped(digits, ",", 2) + point, // India's 1,20,000
	}
}

// grouped sets off the last three digits, and before them groups of the given size.
func grouped(digits, separator string, size int) string {
	for end := len(digits) - 3; end > 0; end -= size {
		digits = digits[:end] + separator + digits[end:]
	}
	return digits
}

// kanaDistance is how far each katakana stands after its hiragana.
const kanaDistance = 'ァ' - 'ぁ'

// kanaOf returns the first letter of r's syllabary, or 0 if r has no twin in the other.
func kanaOf(r rune) rune {
	for _, first := range []rune{'ぁ', 'ァ'} {
		if hiragana := r - first + 'ぁ'; hiragana >= 'ぁ' && hiragana <= 'ゖ' || hiragana == 'ゝ' || hiragana == 'ゞ' {
			return first
		}
	}
	return 0
}

func toHiragana(r rune) rune {
	if kanaOf(r) == 'ァ' {
		return r - kanaDistance
	}
	return r
}

func toKatakana(r rune) rune {
	if kanaOf(r) == 'ぁ' {
		return r + kanaDistance
	}
	return r
}

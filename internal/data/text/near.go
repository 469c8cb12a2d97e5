package text

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// MaxNear bounds the queries that Near returns, each of which costs a search.
const MaxNear = 8

// How likely a change is to be what was meant, before any counts are known.
const (
	likely = iota
	possible
	// onlyIfCounted is for guesses of which there are too many to try blindly.
	onlyIfCounted
)

// A rewording is what may stand in place of a word.
type rewording struct {
	words string
	odds  int
}

// An edit puts a rewording in place of the pieces from up to to.
type edit struct {
	rewording
	from, to int
	counted  bool
}

// Near returns queries that differ from this one in a word, the likeliest first. The last lacks its commonest word.
// count guesses how many posts have a term. It only orders them, and may know nothing.
func Near(query string, count func(term string) int) (near []string) {
	pieces := cutPieces(query)
	asked, err := ParseSearch(query)
	if err != nil || len(asked) > 1 {
		return nil // each try would be as many searches again
	}
	forms := []string{asked.String()}
	try := func(e edit) {
		changed := joinPieces(slices.Concat(pieces[:e.from], []piece{{typed: e.words}}, pieces[e.to:]))
		if search, err := ParseSearch(changed); err == nil && !slices.Contains(forms, search.String()) {
			near, forms = append(near, changed), append(forms, search.String())
		}
	}
	words := requiredWords(pieces)
	for _, e := range editsOf(pieces, words, count) {
		if len(near) < MaxNear-min(len(words)-1, 1) {
			try(e)
		}
	}
	if len(words) > 1 {
		commonest := slices.MaxFunc(words, func(a, b int) int {
			x, y := pieces[a].typed, pieces[b].typed
			return cmp.Or(rarestCount(x, count)-rarestCount(y, count), len(y)-len(x))
		})
		try(edit{from: commonest, to: commonest + 1})
	}
	return near
}

// requiredWords returns the places of the words and phrases that every match has. It stops at a negated group.
func requiredWords(pieces []piece) (places []int) {
	for i, p := range pieces {
		negated := p.minus || i > 0 && pieces[i-1].is("NOT")
		if negated && p.bracket {
			break
		}
		isSyntax := p.bracket || p.is("AND") || p.is("OR") || p.is("NOT") || strings.ContainsAny(p.typed, ":：")
		if !negated && !isSyntax && !p.isBlank() {
			places = append(places, i)
		}
	}
	return places
}

func editsOf(pieces []piece, words []int, count func(string) int) (edits []edit) {
	for _, i := range words {
		word := string(fold(nil, pieces[i].typed))
		for _, r := range rewordings(word) {
			edits = append(edits, edit{rewording: r, from: i, to: i + 1})
		}
		if slices.Contains(words, i+1) {
			if joined := word + string(fold(nil, pieces[i+1].typed)); plainWord.MatchString(joined) {
				edits = append(edits, edit{rewording: rewording{joined, possible}, from: i, to: i + 2})
			}
		}
	}
	for i := range edits {
		edits[i].counted = rarestCount(edits[i].words, count) > 0
	}
	edits = slices.DeleteFunc(edits, func(e edit) bool { return e.odds == onlyIfCounted && !e.counted })
	rank := func(e edit) int {
		if e.counted && e.odds > likely {
			return 2*e.odds - 1
		}
		return 2 * e.odds
	}
	slices.SortStableFunc(edits, func(a, b edit) int { return rank(a) - rank(b) })
	return edits
}

func rarestCount(words string, count func(string) int) (least int) {
	for i, term := range Terms(words) {
		if i == 0 || count(term) < least {
			least = count(term)
		}
	}
	return least
}

func joinPieces(pieces []piece) string {
	var parts []string
	for _, p := range pieces {
		if p.typed != "" {
			parts = append(parts, clause{body: p.typed, negated: p.minus}.String())
		}
	}
	return strings.Join(parts, " ")
}

var (
	plainWord = regexp.MustCompile(`^[a-z0-9]{3,30}$`)
	// beforeHyphen is the start of a word such as e-mail or covid-19.
	beforeHyphen = regexp.MustCompile(
		`^(?:([a-z]+)[0-9]+|(anti|co|e|ex|mid|multi|non|post|pre|re|self|semi|sub|t|x)[a-z]{2,})$`)
)

// rewordings returns the other ways to write a folded word, hashtag or phrase.
func rewordings(word string) (all []rewording) {
	switch tag, isTag := strings.CutPrefix(word, "#"); {
	case strings.HasPrefix(word, `"`):
		return []rewording{{strings.Trim(word, `"`), likely}}
	case isTag:
		all = append(all, rewording{tag, likely})
		for _, r := range inflections(tag) {
			all = append(all, rewording{"#" + r.words, r.odds})
		}
		return all
	case strings.Contains(word, "-"):
		all = append(all, rewording{strings.ReplaceAll(word, "-", ""), likely})
		last := strings.LastIndex(word, "-") + 1
		for _, r := range inflections(word[last:]) {
			all = append(all, rewording{word[:last] + r.words, r.odds})
		}
		return all
	case !plainWord.MatchString(word):
		return nil
	}
	if start := beforeHyphen.FindStringSubmatch(word); start != nil {
		cut := len(start[1] + start[2])
		all = append(all, rewording{word[:cut] + "-" + word[cut:], possible})
	}
	for cut := 2; cut < len(word)-1; cut++ {
		all = append(all, rewording{word[:cut] + "-" + word[cut:], onlyIfCounted})
	}
	return append(all, inflections(word)...)
}

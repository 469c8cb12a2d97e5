package match

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Verdict says whether a query finds a post.
type Verdict uint8

// The verdicts, from least to most.
const (
	No    Verdict = iota // it must not appear
	Maybe                // the rules leave it open
	Yes                  // it must appear
)

// Query is a parsed search.
type Query struct {
	// Required and Excluded hold folded words and phrases.
	Required, Excluded []string
	// Either holds the groups that OR joins. A post needs one of each.
	Either [][]string
	// From lists the authors, any of whom will do.
	From         []string
	Since, Until time.Time // zero if unset
}

var quotes = strings.NewReplacer("“", `"`, "”", `"`)

// Parse reads the query language, with OR only between words and phrases.
func Parse(s string) (*Query, error) {
	q := &Query{}
	joining, inGroup := false, false
	for s = quotes.Replace(s); ; {
		if s = strings.TrimSpace(s); s == "" {
			break
		}
		list := &q.Required
		if rest, ok := strings.CutPrefix(s, "-"); ok {
			list, s = &q.Excluded, rest
		}
		var item string
		if rest, ok := strings.CutPrefix(s, `"`); ok {
			item, s, _ = strings.Cut(rest, `"`)
		} else {
			end := strings.IndexFunc(s+" ", unicode.IsSpace)
			if item, s = s[:end], s[end:]; item == "OR" {
				joining = true
				continue
			}
			if done, err := q.filter(item); err != nil {
				return nil, err
			} else if done {
				continue
			}
		}
		switch word := strings.Join(strings.Fields(narrowFold(item)), " "); {
		case !joining:
			if inGroup = false; word != "" && !slices.Contains(*list, word) {
				*list = append(*list, word)
			}
		case list != &q.Required || word == "" || !inGroup && len(q.Required) == 0:
			return nil, errors.New("an OR joins something other than words")
		case inGroup:
			q.Either[len(q.Either)-1] = append(q.Either[len(q.Either)-1], word)
		default:
			last := len(q.Required) - 1
			q.Either, q.Required, inGroup = append(q.Either, []string{q.Required[last], word}), q.Required[:last], true
		}
		joining = false
	}
	if len(q.Required)+len(q.Either)+len(q.From) == 0 || joining {
		return nil, errors.New("the query requires nothing, or ends in OR")
	}
	return q, nil
}

func (q *Query) filter(item string) (isFilter bool, err error) {
	name, value, found := strings.Cut(item, ":")
	switch {
	case found && name == "from":
		q.From = append(q.From, strings.ToLower(value))
	case found && name == "since":
		q.Since, err = parseDate(value)
	case found && name == "until":
		q.Until, err = parseDate(value)
	default:
		return false, nil
	}
	return true, err
}

func parseDate(s string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339Nano} {
		if t, err := time.Parse(layout, s); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a date", s)
}

// Admits applies from:, since: and until:.
func (q *Query) Admits(author string, at time.Time) bool {
	return (len(q.From) == 0 || slices.Contains(q.From, author)) && !at.Before(q.Since) && (q.Until.IsZero() || at.Before(q.Until))
}

// Match applies the words, phrases and exclusions.
func (q *Query) Match(text string) Verdict {
	sure := readNarrowly(text)
	verdict := Yes
	for _, word := range q.Required {
		verdict = min(verdict, holds(text, sure, word))
	}
	for _, group := range q.Either {
		best := No
		for _, word := range group {
			best = max(best, holds(text, sure, word))
		}
		verdict = min(verdict, best)
	}
	for _, word := range q.Excluded {
		verdict = min(verdict, Yes-holds(text, sure, word))
	}
	return verdict
}

func holds(text string, sure narrow, word string) Verdict {
	switch {
	case sure.holdsAll(strings.Fields(word)) && (!strings.Contains(word, " ") || holdsPhrase(text, word)):
		return Yes
	case couldHold(text, word):
		return Maybe
	}
	return No
}

func (n narrow) holdsAll(words []string) bool {
	return !slices.ContainsFunc(words, func(w string) bool { return !n.holds(w) })
}

// holdsPhrase is sure only of words with nothing but white space between them.
func holdsPhrase(text, phrase string) bool {
	chunks, want := strings.Fields(narrowFold(text)), strings.Fields(phrase)
	for ; len(chunks) >= len(want); chunks = chunks[1:] {
		if trim(strings.Join(chunks[:len(want)], " ")) == phrase {
			return true
		}
	}
	return false
}

// Keys gives the index keys that every post the query surely matches has. If
// enough is true the reverse holds too: a post with all of them matches.
func (q *Query) Keys() (keys []string, enough bool) {
	enough = len(q.Excluded) == 0
	for _, required := range q.Required {
		enough = enough && !strings.Contains(required, " ")
		for word := range strings.FieldsSeq(required) {
			if all(word, isUnspaced) {
				keys = append(keys, grams(word, min(2, utf8.RuneCountInString(word)))...)
				enough = false
			} else {
				keys = append(keys, word)
			}
		}
	}
	return keys, enough
}

// EitherKeys gives for each OR some keys of which every sure match has one, and enough as Keys does.
func (q *Query) EitherKeys() (groups [][]string, enough bool) {
	enough = true
	for _, group := range q.Either {
		var some []string
		for _, word := range group {
			keys, exact := (&Query{Required: []string{word}}).Keys()
			some, enough = append(some, keys[0]), enough && exact
		}
		groups = append(groups, some)
	}
	return groups, enough
}

// PlainTerms gives the words and hashtags, required or joined by OR, that any peer must index
// under just that spelling.
func (q *Query) PlainTerms() []string {
	const longest = 24
	var terms []string
	for _, required := range slices.Concat(q.Required, slices.Concat(q.Either...)) {
		for word := range strings.FieldsSeq(required) {
			if len(word) <= longest && all(strings.TrimPrefix(word, "#"), isPlain) {
				terms = append(terms, word)
			}
		}
	}
	return terms
}

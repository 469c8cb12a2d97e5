package text

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// MaxLabels bounds the labels of a post.
const MaxLabels = 16

// maxTraitBytes is the length of the longest language tag that RFC 5646 asks every reader to take.
const maxTraitBytes = 35

// A labelKind is what follows a label's name and colon.
type labelKind uint8

const (
	namesPost labelKind = iota + 1
	namesKey
	// A trait is shared by too many posts for a shard of its own, so it only narrows a search for something else.
	trait
)

func kindOf(name string) labelKind {
	switch name {
	case "reply", "root", "quote":
		return namesPost
	case "to":
		return namesKey
	case "lang", "has":
		return trait
	}
	return 0
}

// idStart begins the id of every post that is dated before the year 2112.
const idStart = "AA"

// idTimeChars is the length of an id's time. What is shorter, as in quote:AAPL, is a word.
const idTimeChars = 11

// CheckLabelled says why a text and some labels cannot be a post, or returns nil. With a label, the text may be empty.
func CheckLabelled(text string, labels []string) error {
	if len(labels) > MaxLabels {
		return fmt.Errorf("the post has %d labels, and at most %d are allowed", len(labels), MaxLabels)
	}
	for _, label := range labels {
		if err := checkLabel(label); err != nil {
			return err
		}
	}
	if len(labels) > 0 {
		return checkLength(text)
	}
	return CheckPost(text)
}

func checkLabel(label string) error {
	name, value, _ := strings.Cut(label, ":")
	switch kindOf(name) {
	case namesPost:
		id, err := base64.RawURLEncoding.Strict().DecodeString(value) // it skips line breaks
		if err != nil || len(id) != 32 || strings.ContainsAny(value, "\r\n") || !strings.HasPrefix(value, idStart) {
			return fmt.Errorf("%s: needs the whole id of a post, not %.80q", name, value)
		}
	case namesKey:
		if key, err := hex.DecodeString(value); err != nil || len(key) != 32 {
			return fmt.Errorf("%s: needs a key of 64 hex digits, not %.80q", name, value)
		}
	case trait:
		if value == "" || len(value) > maxTraitBytes || strings.ContainsFunc(value, notInTrait) {
			return fmt.Errorf("%s: needs 1 to %d ASCII letters, digits, _ and -, as in lang:pt-BR and has:image, not %.80q",
				name, maxTraitBytes, value)
		}
	default:
		return fmt.Errorf("%.80q is no label: there are reply:ID, root:ID, quote:ID, to:KEY, lang:TAG and has:WORD", label)
	}
	return nil
}

func notInTrait(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '-' && r != '_'
}

// LabelTerms returns what checked labels are found by: the terms, each of which has a shard, and the traits.
func LabelTerms(labels []string) (terms, traits []string) {
	for _, label := range labels {
		switch name, _, _ := strings.Cut(label, ":"); kindOf(name) {
		case namesPost:
			terms = addTerm(terms, label)
		case namesKey:
			terms = addTerm(terms, strings.ToLower(label))
		case trait:
			label = strings.ToLower(label)
			traits = addTerm(traits, label)
			if language, _, _ := strings.Cut(label, "-"); name == "lang" { // pt-BR is also pt
				traits = addTerm(traits, language)
			}
		}
	}
	return terms, traits
}

// toMe stands in a query for the label that mentions whoever searches.
const toMe = "to:me"

// asLabel returns the canonical form of a clause that is meant as a label, well formed or not. "reply:all" is text.
func asLabel(typed string) (label string, ok bool) {
	if !strings.ContainsAny(typed, ":：") {
		return "", false
	}
	typed, negated := strings.CutPrefix(typed, "-")
	name, value := piece{typed: typed}.filter()
	kind := kindOf(name)
	if kind == namesPost {
		_, value, _ = strings.Cut(typed, ":") // an id keeps its case
	}
	likeID := strings.HasPrefix(value, idStart) && len(value) >= idTimeChars
	ok = kind != 0 && value != "" && (kind != namesPost || likeID)
	return clause{body: name + ":" + value, negated: negated}.String(), ok
}

// labelsFirst orders clauses as a Query takes them.
func labelsFirst(clauses []string) []string {
	var labels, rest []string
	for _, c := range clauses {
		if label, ok := asLabel(c); ok {
			labels = append(labels, label)
		} else {
			rest = append(rest, c)
		}
	}
	return append(labels, rest...)
}

// cutLabels takes the labels off the start of a query, before folding can change their ids.
func (q *Query) cutLabels(s string) (rest string, err error) {
	for {
		first, after, _ := strings.Cut(s, " ")
		c, ok := asLabel(first)
		if !ok {
			return s, nil
		}
		label, negated := strings.CutPrefix(c, "-")
		if err := checkLabel(label); err != nil && label != toMe {
			return "", err
		}
		s, q.labels = after, addTerm(q.labels, c)
		if !negated {
			terms, traits := LabelTerms([]string{label})
			for _, term := range terms {
				q.terms, q.typed = addTerm(q.terms, term), addTerm(q.typed, term)
			}
			q.traits = append(q.traits, traits...)
		}
	}
}

// Traits returns labels that every matching post has, and that have no shard.
func (q *Query) Traits() []string {
	return slices.DeleteFunc(slices.Clone(q.traits), func(trait string) bool { return trait == linkLabel })
}

// WeighLabels reports whether a post satisfies the query's labels, and the work that it took to read its text.
func (q *Query) WeighLabels(labels []string, text string) (matches bool, work Work) {
	if len(q.labels) == 0 {
		return true, 0
	}
	terms, traits := LabelTerms(labels)
	for _, c := range q.labels {
		label, negated := strings.CutPrefix(c, "-")
		has := slices.Contains(terms, label) || slices.Contains(traits, label)
		if !has && label == linkLabel {
			has = hasLink(text, &work)
		}
		if has == negated {
			return false, work
		}
	}
	return true, work
}

// MentionsMe reports whether the query has to:me, and so cannot be sent as it is.
func (q *Query) MentionsMe() bool {
	return slices.Contains(q.labels, toMe) || slices.Contains(q.labels, "-"+toMe)
}

// For returns the query with a key in place of to:me. The zero key is nobody's, so no post is to it.
func (q *Query) For(me [32]byte) *Query {
	if !q.MentionsMe() {
		return q
	}
	with := func(list []string) (replaced []string) {
		for _, s := range list {
			if strings.TrimPrefix(s, "-") == toMe {
				s = strings.TrimSuffix(s, "me") + hex.EncodeToString(me[:])
			}
			replaced = addTerm(replaced, s)
		}
		return replaced
	}
	mine := *q
	switch {
	case me != [32]byte{}:
	case slices.Contains(q.labels, toMe):
		mine.labels = append(slices.Clip(q.labels), "-"+toMe)
	default:
		mine.labels = slices.DeleteFunc(slices.Clone(q.labels), func(label string) bool { return label == "-"+toMe })
	}
	mine.labels, mine.terms = with(mine.labels), with(q.terms)
	return &mine
}

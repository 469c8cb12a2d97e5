package text

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// A piece is a word, a phrase, a filter or a parenthesis of a search, as it was typed.
type piece struct {
	typed string
	// minus says that a minus sign came before it, and bracket that it opens or closes a group.
	minus, bracket bool
}

func (p piece) is(operator string) bool { return !p.minus && !p.bracket && p.typed == operator }
func (p piece) closes() bool            { return p.bracket && p.typed == ")" }

// filter returns the name and the value of a piece such as since:2025-03-14, folded.
func (p piece) filter() (name, value string) {
	if name, value, found := strings.Cut(string(fold(nil, p.typed)), ":"); found {
		return name, value
	}
	return "", ""
}

// lackedOperators are those of other search engines. Anything else with a colon, such as re:invent, is text.
var lackedOperators = strings.Fields(`author conversation_id domain during filter geocode has hashtag in include is lang language list
	max_id mentions min_faves min_likes min_replies min_retweets near order since_id site sort source tag to type url user within`)

func (p piece) check() error {
	if name, value := p.filter(); value != "" && slices.Contains(lackedOperators, name) {
		return fmt.Errorf("there is no %s: operator. There are from:, since:, until:, after: and before:, and quotes search for the text itself", name)
	}
	return nil
}

// firstSign returns the folded form of the first character, so that curly quotes and full-width signs work as syntax.
func firstSign(s string) (sign string, size int) {
	_, size = utf8.DecodeRuneInString(s)
	return string(fold(nil, s[:size])), size
}

// cutPieces splits a search. Parentheses group only in one that has an operator: elsewhere they are mere punctuation.
func cutPieces(s string) []piece {
	pieces := (&cutter{rest: s, groups: true}).all()
	if slices.ContainsFunc(pieces, func(p piece) bool { return p.is("OR") || p.is("AND") || p.is("NOT") || p.bracket && p.minus }) {
		return pieces
	}
	return (&cutter{rest: s}).all()
}

type cutter struct {
	rest   string
	groups bool
	depth  int
}

func (c *cutter) all() (pieces []piece) {
	for c.rest != "" {
		if c.take(" ") || c.take("") {
			continue
		}
		switch minus := c.take("-"); {
		case c.groups && c.take("("):
			c.depth++
			pieces = append(pieces, piece{typed: "(", minus: minus, bracket: true})
		case c.depth > 0 && c.take(")"):
			c.depth--
			pieces = append(pieces, piece{typed: ")", bracket: true})
		case c.take(`"`):
			phrase := c.until(func(_, sign string) bool { return sign == `"` })
			c.take(`"`)
			pieces = append(pieces, piece{typed: `"` + phrase + `"`, minus: minus})
		default:
			pieces = append(pieces, piece{typed: c.word(), minus: minus})
		}
	}
	return pieces
}

func (c *cutter) take(sign string) bool {
	first, size := firstSign(c.rest)
	if first == sign {
		c.rest = c.rest[size:]
	}
	return first == sign
}

func (c *cutter) until(ends func(before, sign string) bool) string {
	end := 0
	for end < len(c.rest) {
		sign, size := firstSign(c.rest[end:])
		if ends(c.rest[:end], sign) {
			break
		}
		end += size
	}
	before := c.rest[:end]
	c.rest = c.rest[end:]
	return before
}

// word keeps the parentheses that are its own, as in f(x).
func (c *cutter) word() string {
	own := 0
	return c.until(func(before, sign string) bool {
		switch {
		case sign == "(" && c.groups && (before == "OR" || before == "AND" || before == "NOT"):
			return true
		case sign == "(":
			own++
		case sign == ")" && own > 0:
			own--
		case sign == ")":
			return c.depth > 0
		}
		return sign == " "
	})
}

// A conjunction is pieces that must all hold, except that any one of the authors will do.
type conjunction struct{ clauses, authors []string }

// choice is conjunctions, of which one must hold.
type choice []conjunction

func (a choice) and(b choice) (both choice) {
	for _, x := range a {
		for _, y := range b {
			both = both.or(choice{{slices.Concat(x.clauses, y.clauses), slices.Concat(x.authors, y.authors)}})
		}
	}
	return both
}

// or keeps one more than MaxAlternatives, which shows that there are too many.
func (a choice) or(b choice) choice {
	for _, y := range b {
		i := slices.IndexFunc(a, func(x conjunction) bool {
			return slices.Equal(x.clauses, y.clauses) && (len(x.authors) == 0) == (len(y.authors) == 0)
		})
		if i >= 0 {
			a[i].authors = slices.Concat(a[i].authors, y.authors)
		} else if len(a) <= MaxAlternatives {
			a = append(a, y)
		}
	}
	return a
}

// A grouper reads this grammar. An operator that has nothing to join, as in "portland OR", is a word.
//
//	all = any { [AND] any }
//	any = one { OR one }
//	one = NOT one | ( all ) | piece
//
// Under an odd number of negations, each of AND and OR stands for the other.
type grouper struct {
	pieces []piece
	// tooMany says that some part had more than MaxAlternatives, and so has lost some.
	tooMany bool
}

func (g *grouper) more() bool { return len(g.pieces) > 0 && !g.pieces[0].closes() }

func (g *grouper) operator(name string) bool {
	joins := len(g.pieces) > 1 && g.pieces[0].is(name) && !g.pieces[1].closes()
	if joins {
		g.pieces = g.pieces[1:]
	}
	return joins
}

func (g *grouper) join(a, b choice, either bool) (joined choice) {
	if either {
		joined = a.or(b)
	} else {
		joined = a.and(b)
	}
	if len(joined) > MaxAlternatives {
		g.tooMany, joined = true, joined[:1]
	}
	return joined
}

func (g *grouper) all(negated bool) choice {
	if !g.more() {
		return choice{{}}
	}
	c := g.any(negated)
	for g.more() {
		g.operator("AND")
		c = g.join(c, g.any(negated), negated)
	}
	return c
}

func (g *grouper) any(negated bool) choice {
	c := g.one(negated)
	for g.operator("OR") {
		c = g.join(c, g.one(negated), !negated)
	}
	return c
}

func (g *grouper) one(negated bool) choice {
	if g.operator("NOT") {
		return g.one(!negated)
	}
	p := g.pieces[0]
	g.pieces, negated = g.pieces[1:], negated != p.minus
	switch name, author := p.filter(); {
	case p.bracket:
		c := g.all(negated)
		g.pieces = g.pieces[min(len(g.pieces), 1):] // a group that is not closed runs to the end
		return c
	case negated:
		return choice{{clauses: []string{"-" + p.typed}}}
	case name == "from":
		return choice{{authors: []string{author}}}
	}
	return choice{{clauses: []string{p.typed}}}
}

package text

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A piece is a word, a phrase, a filter or a parenthesis of a search, as it was typed.
type piece struct {
	typed string
	// minus says that a minus sign came before it, and bracket that it opens or closes a group.
	minus, bracket bool
	// after is the number of the search's bytes that follow a word.
	after int
}

func (p piece) is(operator string) bool { return !p.minus && !p.bracket && p.typed == operator }
func (p piece) closes() bool            { return p.bracket && p.typed == ")" }

func (p piece) namesAuthor() bool {
	name, _ := p.filter()
	return name == "from"
}

// isBlank reports whether the piece is a sign, such as & or £, that no post is found by.
func (p piece) isBlank() bool { return len(scan(nil, fold(nil, p.typed))) == 0 }

// filter returns the name and the value of a piece such as since:2025-03-14, folded.
func (p piece) filter() (name, value string) {
	if name, value, found := strings.Cut(string(fold(nil, p.typed)), ":"); found {
		return name, value
	}
	return "", ""
}

// lackedOperators are those of other search engines. Anything else with a colon, such as re:invent, is text.
var lackedOperators = strings.Fields(`author conversation_id domain during filter geocode hashtag in include is
	language list max_id mentions min_faves min_likes min_replies min_retweets near order since_id site sort source tag
	type url user within`)

func (p piece) check() error {
	if name, value := p.filter(); value != "" && slices.Contains(lackedOperators, name) {
		return fmt.Errorf("there is no %s: operator. There are from:, since:, until:, after:, before:, "+
			"to:, reply:, root:, quote:, lang: and has:, and quotes search for the text itself", name)
	}
	return nil
}

// asciiSigns spares a query of a thousand keys an allocation for each character.
var asciiSigns = string(foldedASCII[:])

// firstSign returns the folded form of the first character, so that curly quotes and full-width signs work as syntax.
func firstSign(s string) (sign string, size int) {
	if s != "" && s[0] < utf8.RuneSelf {
		return asciiSigns[s[0] : s[0]+1], 1
	}
	_, size = utf8.DecodeRuneInString(s)
	return string(fold(nil, s[:size])), size
}

// cutPieces splits a search.
func cutPieces(s string) []piece { return (&cutter{rest: s}).all() }

type cutter struct {
	rest  string
	depth int
}

// bracketedWord is the start of a word such as (s)he, whose parentheses are its own.
// A group that an operator follows is none.
var (
	bracketedWord  = regexp.MustCompile(`^\([\pL\pN]+\)[\pL\pN]`)
	beforeOperator = regexp.MustCompile(`^\([\pL\pN]+\)(OR|AND|NOT)([^\pL\pN]|$)`)
)

func (c *cutter) all() (pieces []piece) {
	for c.rest != "" {
		if c.take(" ") || c.take("") || c.take(",") || c.take("+") {
			continue
		}
		switch minus := c.take("-"); {
		case (!bracketedWord.MatchString(c.rest) || beforeOperator.MatchString(c.rest)) && c.take("("):
			c.depth++
			pieces = append(pieces, piece{typed: "(", minus: minus, bracket: true})
		case c.depth > 0 && c.take(")"):
			c.depth--
			pieces = append(pieces, piece{typed: ")", bracket: true})
		case c.take(`"`):
			phrase := c.until(c.endsPhrase)
			c.take(`"`)
			pieces = append(pieces, piece{typed: `"` + phrase + `"`, minus: minus})
		default:
			word := c.word()
			pieces = append(pieces, piece{typed: word, minus: minus, after: len(c.rest)})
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

func (c *cutter) endsPhrase(before, sign string) bool {
	_, size := utf8.DecodeRuneInString(c.rest[len(before):])
	return sign == `"` && !isGershayim(before, c.rest[len(before)+size:])
}

// syntaxAfterComma ends a word, outside a link, though no space was typed.
var syntaxAfterComma = regexp.MustCompile(
	`^,\+?(-?["“”„«(]|-[\pL#@]|-?(?i:from|since|until|after|before|to|reply|root|quote|lang|has):)`)

// word keeps the parentheses that are its own, as in f(x).
func (c *cutter) word() string {
	own := 0
	return c.until(func(before, sign string) bool {
		switch {
		case sign == "," && !strings.Contains(before, "/") && syntaxAfterComma.MatchString(c.rest[len(before):]):
			return true
		case (sign == "(" || sign == `"`) && (before == "OR" || before == "AND" || before == "NOT"):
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

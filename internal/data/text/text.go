// Package text turns posts into index terms and matches them against queries.
//
// Everything here is part of the protocol: a replica refuses a post that lacks
// its shard's term, and a reader drops a result that does not match. So the
// answer for a given string must not depend on the Go release that built the
// peer; class.go says how that is kept.
//
// Text passes through two steps. Folding (fold.go) removes the differences that
// search ignores, and scanning (scan.go) cuts the folded text into tokens.
// Where a word has several spellings, a query asks for each (spellings.go), or a
// post is read again (reread.go, versioned.go). Where punctuation matters, the match alone sees
// to it (edges.go, hosts.go).
package text

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Version numbers the rules that turn text into terms. It places every shard, so a new one
// hides all stored posts. A change that takes a term from a post needs one; adding terms does not.
// But that outdates the stored digests and sieves, and stored posts must be taken to those terms.
const Version = 1

// MaxPostChars is the length of the longest post, in Unicode code points.
const MaxPostChars = 500

// MaxUsernameChars is the length of the longest username, in Unicode code points.
const MaxUsernameChars = 30

// CheckPost says why s cannot be the text of a post, or returns nil.
func CheckPost(s string) error {
	err := checkLength(s)
	if err == nil && !strings.ContainsFunc(s, isVisible) {
		return errors.New("the post is empty")
	}
	return err
}

func checkLength(s string) error {
	if !utf8.ValidString(s) {
		return errors.New("the post is not valid UTF-8")
	}
	if n := utf8.RuneCountInString(s); n > MaxPostChars {
		return fmt.Errorf("the post has %d characters, and at most %d are allowed", n, MaxPostChars)
	}
	return nil
}

func isVisible(r rune) bool {
	c := classOf(r)
	return c != space && c != invisible
}

// FoldUsername returns the form under which a username is matched, without one
// leading @. It accepts the start of a username too, and folds it to the start
// of the folded username, unless the cut falls inside a composed character.
func FoldUsername(s string) (string, error) {
	if !utf8.ValidString(s) {
		return "", errors.New("the username is not valid UTF-8")
	}
	if r, size := utf8.DecodeRuneInString(s); r == '@' || r == '＠' {
		s = s[size:]
	}
	if i := strings.IndexFunc(s, notInUsername); i >= 0 {
		r, _ := utf8.DecodeRuneInString(s[i:])
		return "", fmt.Errorf("a username holds only letters, digits, _ . and -, not %q", r)
	}
	folded := string(fold(nil, s))
	// Some letters fold to several, or to a phrase with spaces in it.
	length := max(utf8.RuneCountInString(s), utf8.RuneCountInString(folded))
	if folded == "" || length > MaxUsernameChars {
		return "", fmt.Errorf("a username has 1 to %d characters", MaxUsernameChars)
	}
	if strings.ContainsFunc(folded, notInUsername) {
		return "", errors.New("a username holds only letters, digits, _ . and -")
	}
	return folded, nil
}

func notInUsername(r rune) bool {
	if _, known := lookUp(r); !known {
		return true
	}
	allowed := []class{letter, digit, unspaced, mark, accent}
	return !slices.Contains(allowed, classOf(r)) && !strings.ContainsRune("_.-", r)
}

// Printable makes s safe to show on one line of a terminal or a log. Line breaks
// and tabs become spaces. Other control characters, invalid bytes and the
// characters that reorder the rest of a line become U+FFFD.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\t', r == '\n', r == '\r', r == '\u2028', r == '\u2029':
			return ' '
		case unicode.IsControl(r), r >= '\u202a' && r <= '\u202e', r >= '\u2066' && r <= '\u2069':
			return utf8.RuneError
		}
		return r
	}, s)
}

package text

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func TestShortcutForHanAgreesWithTheTables(t *testing.T) {
	for r := range rune(unicode.MaxRune) {
		if !isCommonHan(r) {
			continue
		}
		if entry := rangeOf(r); class(entry&classMask) != unspaced || entry&unassignedBit != 0 || !norm.NFKD.IsNormalString(string(r)) {
			t.Fatalf("%U is not a plain unspaced letter", r)
		}
	}
}

func TestTermsAreDistinctAndInOrderAtAnyLength(t *testing.T) {
	var want []string
	for i := range rune(2 * fewTerms) {
		want = append(want, string('一'+i*37%211))
		if got := Terms(strings.Repeat(strings.Join(want, ""), 2)); !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

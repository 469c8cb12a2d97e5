package match

import (
	"regexp"
	"strings"
	"unicode"
)

// A peer may take these for one word. The checker demands none of them, and blames none.

var (
	thousands       = regexp.MustCompile(`\d(?:[,.'٬]\d{2,3})*[,.'٬]\d{3}`)
	spacedThousands = regexp.MustCompile(`\b[1-9]\d{0,2}(?: \d{3})+\b`)
	separators      = strings.NewReplacer(",", "", ".", "", "'", "", "٬", "", " ", "")
	linkStart       = regexp.MustCompile(`(^|\s)(https?://)?(www\.)?`)
	linkTracker     = regexp.MustCompile(`[?&](utm_\w+|fbclid|gclid|igshid)=[^&\s]*`)
	arabicFront     = regexp.MustCompile(`^[وفبكل]{0,3}(ال)?$`)
)

// withoutSeparators writes each number as bare digits.
func withoutSeparators(text string) string {
	return spacedThousands.ReplaceAllStringFunc(thousands.ReplaceAllStringFunc(text, separators.Replace), separators.Replace)
}

// bareLink drops what does not make a link another one.
func bareLink(word string) string {
	return linkTracker.ReplaceAllString(linkStart.ReplaceAllString(word, "$1"), "")
}

// setSignsApart keeps a sign such as ﷺ or ½ from joining its neighbours.
func setSignsApart(text string) string {
	var apart strings.Builder
	for _, c := range text {
		if c > unicode.MaxASCII && unicode.In(c, unicode.S, unicode.No, unicode.Nl, unicode.Lm) || c == 'º' || c == 'ª' ||
			c >= 0x2100 && c <= 0x214f || c >= 0xfdf0 && c <= 0xfdfc {
			apart.WriteString(" " + string(c) + " ")
		} else {
			apart.WriteRune(c)
		}
	}
	return apart.String()
}

func toKatakana(r rune) rune {
	if r >= 'ぁ' && r <= 'ゖ' || r == 'ゝ' || r == 'ゞ' {
		return r + 'ァ' - 'ぁ'
	}
	return r
}

// couldSpell reports whether a post's atom may be the wanted one, perhaps behind Arabic prefixes.
func couldSpell(held, wanted string) bool {
	if held == wanted {
		return true
	}
	front, found := strings.CutSuffix(held, strings.TrimPrefix(wanted, "ال"))
	return found && front != "" && arabicFront.MatchString(front)
}

package text

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestTerms(t *testing.T) {
	for post, want := range map[string]string{
		"Big #Storm, big waves @Ana":  "big #storm storm waves ana",
		"Don't go: l’île 6.2":         "don't go l ile 6.2 lile",
		"雪のバス":                        "雪 の バ ス バス",
		"ไปเกาะ":                      "ไป เกาะ",
		"👍🏽👍🇯🇵":                       "👍 🇯🇵",
		"?!":                          "",
		"a" + strings.Repeat("я", 99): "a" + strings.Repeat("я", MaxTermBytes/2-1),
	} {
		if got := strings.Join(Terms(post), " "); got != want {
			t.Errorf("Terms(%q) = %q, want %q", post, got, want)
		}
	}
}

// Peers that disagree on any character disagree on where posts belong. If this
// fails after a change of toolchain or of x/text, restore the old behaviour; if
// the rules were changed on purpose, raise Version.
func TestTermsOfEveryCharacterArePinned(t *testing.T) {
	long.Test(t)
	digests := map[int]string{1: "920acc068c6ae7528b81105d1f2870221c283dfdb962645fea3b30405d6df094"}
	const secondReadings = "18155ce62f3022b94a935eea16c838978fa9614927afc60dd6829fb1b5c05b77"
	hash, secondHash := sha256.New(), sha256.New()
	for r := range unicode.MaxRune + 1 {
		// Planes 4 to 13 are empty, and 15 and 16 are private: a sample stands for them.
		if r >= 0x40000 && r>>12 != 0xe0 && r%251 != 0 {
			continue
		}
		c := string(r)
		post := "a" + c + "b " + c + c + " क\u093c" + c + "\u094d"
		once := string(fold(nil, post))
		fmt.Fprintln(hash, once, firstTerms(post)) // the folded text shows punctuation, which decides matches too
		secondHash.Write(reread(post, []byte(once)))
		if string(fold(nil, once)) != once {
			t.Fatalf("folding %U twice differs from folding it once", r)
		}
	}
	if got := fmt.Sprintf("%x", hash.Sum(nil)); got != digests[Version] {
		t.Errorf("the terms of version %d have changed: their digest is %s (Unicode %s)", Version, got, unicode.Version)
	}
	if got := fmt.Sprintf("%x", secondHash.Sum(nil)); got != secondReadings {
		t.Errorf("the second readings have changed: their digest is %s (Unicode %s)", got, unicode.Version)
	}
}

func TestCheckPost(t *testing.T) {
	for post, valid := range map[string]bool{
		"?":                                 true,
		strings.Repeat("雪", MaxPostChars):   true,
		strings.Repeat("a", MaxPostChars+1): false,
		"":                                  false,
		" \n\u3000\u200b\u2060":             false,
		"a\xc3":                             false,
	} {
		if err := CheckPost(post); (err == nil) != valid {
			t.Errorf("CheckPost(%q) = %v", post, err)
		}
	}
}

func TestFoldUsername(t *testing.T) {
	for name, want := range map[string]string{
		"@Zoë_B.2-x":            "zoe_b.2-x",
		"ＡＮＡ":                   "ana",
		"काव्या":                "काव्या",
		"_":                     "_",
		strings.Repeat("雪", 30): strings.Repeat("雪", 30),
		strings.Repeat("a", 31): "",
		"":                      "",
		"@":                     "",
		"@@ana":                 "",
		"ana b":                 "",
		"ana\u202e":             "",
		"\u0301":                "",
		"\ufdfa":                "",
		"ana🙂":                  "",
		"a\xff":                 "",
	} {
		if got, err := FoldUsername(name); got != want || (err == nil) != (want != "") {
			t.Errorf("FoldUsername(%q) = %q, %v; want %q", name, got, err, want)
		}
	}
}

func FuzzFoldUsername(f *testing.F) {
	f.Add("@Zoë_B")
	f.Add("김ｶﾞß")
	f.Fuzz(func(t *testing.T, name string) {
		folded, err := FoldUsername(name)
		if err != nil {
			return
		}
		if again, err := FoldUsername(folded); again != folded || utf8.RuneCountInString(folded) > MaxUsernameChars {
			t.Errorf("%+q folds to %+q and then to %+q, %v", name, folded, again, err)
		}
	})
}

func TestPrintable(t *testing.T) {
	const hostile = "a\x1b[2J\r\nb\u009b\u202ec\xff שלום 👩\u200d🚒"
	const want = "a\ufffd[2J  b\ufffd\ufffdc\ufffd שלום 👩\u200d🚒"
	if got := Printable(hostile); got != want {
		t.Errorf("got %+q, want %+q", got, want)
	}
}

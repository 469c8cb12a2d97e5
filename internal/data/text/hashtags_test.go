package text

import (
	"slices"
	"strings"
	"testing"
)

func writtenHashtags(s string) (tags []string) {
	for start, end := range Hashtags(s) {
		tags = append(tags, string([]rune(s)[start:end]))
	}
	return tags
}

func TestHashtagsAreFoundAsTheyWereWritten(t *testing.T) {
	for post, want := range map[string]string{
		"no tag, C# or #_":                  "",
		"see example.org/page#part #Storm!": "#Storm",
		"#one#two":                          "#one #two",
		"🌊 Straße #Cafe\u0301, #ǅ":          "#Cafe\u0301 #ǅ",
		"今日は＃地震です":                          "＃地震です",
		"#don't #v1.2. #soft\u00adware":     "#don't #v1.2 #soft\u00adware",
		"#\u1112\u1161\u11ab x":             "#\u1112\u1161\u11ab",
	} {
		tags := writtenHashtags(post)
		if got := strings.Join(tags, " "); got != want {
			t.Errorf("%q has %q, want %q", post, got, want)
		}
		for _, tag := range tags {
			if !slices.Contains(Terms(post), Terms(tag)[0]) {
				t.Errorf("%q is not indexed under %q", post, tag)
			}
		}
	}
}

func TestAHashtagGoesOnOverAMiddleDot(t *testing.T) {
	for post, want := range map[string]string{
		"al #col·legi nou": "#col·legi", "#coŀlegi": "#coŀlegi", "#ジョン・レノン です": "#ジョン・レノン", "#a·b·c· d": "#a·b·c", "#a · b #c·#d": "#a #c #d",
	} {
		tags := writtenHashtags(post)
		if got := strings.Join(tags, " "); got != want {
			t.Errorf("%q has %q, want %q", post, got, want)
		}
		for _, tag := range tags {
			if q, err := ParseQuery(tag); err != nil || !q.Match(post) || !reaches(q, Terms(post)) {
				t.Errorf("%q does not find %q: %v", tag, post, err)
			}
		}
	}
}

// Each fold of the post allocates, so allocations count how often it is read.
func TestAPostIsFoldedNoMoreOftenForMoreHashtags(t *testing.T) {
	post := strings.Repeat("\ufdfa", 240) + strings.Repeat(" #a", 80)
	found := 0
	allocations := testing.AllocsPerRun(1, func() {
		for range Hashtags(post) {
			found++
		}
	})
	oneFold := testing.AllocsPerRun(1, func() { fold(nil, post) })
	if found == 0 || allocations > 4*oneFold {
		t.Errorf("%d hashtags took %v allocations, and one fold %v", found, allocations, oneFold)
	}
}

func FuzzFoldedLengths(f *testing.F) {
	for _, seed := range []string{"Cafe\u0301 и\u0306 \u1112\u1161\u11ab\u11ab", "a\u200bb\ufdfa👩\u200d🚒", "कि\u093c\u094d か\u3099\U00011f00\u0301"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		written := []rune(s)
		for i, length := range foldedLengths(string(written)) {
			if want := len(fold(nil, string(written[:i+1]))); length != want {
				t.Fatalf("%q folds to %d bytes, not %d", string(written[:i+1]), want, length)
			}
		}
	})
}

func TestAHashtagThatEndsInsideACharacterTakesAllOfIt(t *testing.T) {
	for post, want := range map[string]string{"a #ﷺ b": "#ﷺ", "#ﷻ": "#ﷻ", "#top½ x": "#top½", "#a… b": "#a"} {
		tags := writtenHashtags(post)
		if !slices.Equal(tags, []string{want}) {
			t.Errorf("%q has %q, want %q", post, tags, want)
		}
		if q, err := ParseQuery(want); err != nil || !q.Match(post) || !reaches(q, Terms(post)) {
			t.Errorf("%q does not find %q: %v", want, post, err)
		}
	}
}

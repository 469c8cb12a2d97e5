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

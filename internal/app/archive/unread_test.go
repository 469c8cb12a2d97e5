package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func warnings(t *testing.T, path string) (all string) {
	t.Helper()
	if err := Read(path, Options{Warn: func(w string) { all += w }}, func(Record) error { return nil }); err != nil {
		t.Fatal(err)
	}
	return all
}

const noTweets = "window.YTD.tweets.part0 = []"

func TestAPartThatAnArchiveLacksIsNamed(t *testing.T) {
	const manifest = `window.__THAR_CONFIG = {"files": [{"fileName" : "data/tweets.js"},
		{"fileName" : "data/tweets-part1.js"}, {"fileName" : "data/like.js"}]}`
	for _, c := range []struct {
		files map[string]string
		lacks string
	}{
		{map[string]string{"data/tweets.js": noTweets, "data/manifest.js": manifest}, "lacks tweets-part1.js."},
		{map[string]string{"data/tweets-part2.js": noTweets}, "lacks tweets-part1.js, tweets.js."},
		{map[string]string{"data/tweets.js": noTweets, "data/tweets-part1.js": noTweets, "data/manifest.js": manifest}, ""},
	} {
		for _, path := range pack(t, c.files) {
			if got := warnings(t, path); !strings.Contains(got, c.lacks) || (got == "") != (c.lacks == "") {
				t.Errorf("%s: warned %q, want %q", path, got, c.lacks)
			}
		}
	}
}

func TestPartsBesideTheNamedOneAreNamed(t *testing.T) {
	path := writeFile(t, "tweets.js", noTweets)
	if err := os.WriteFile(filepath.Join(filepath.Dir(path), "tweets-part1.js"), []byte(noTweets), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := warnings(t, path); !strings.Contains(got, "in tweets-part1.js are not read") {
		t.Errorf("warned %q", got)
	}
}

package archive

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// The archives here are invented, in the shape that the two services export.

const everyone = `["https://www.w3.org/ns/activitystreams#Public"]`

func toot(content, to, more string) string {
	return fmt.Sprintf(`{"type":"Create","published":"2020-01-02T03:04:05Z","to":%s,
		"object":{"type":"Note","content":%q,"to":%[1]s%[3]s}}`, to, content, more)
}

var outbox = `{"@context":["https://www.w3.org/ns/activitystreams",{"toot":"x"}],"totalItems":8,"orderedItems":[` + strings.Join([]string{
	toot(`<p>Ice &amp; <a href="https://a.example/tags/snow">#<span>snow</span></a><br />1 &lt; 2</p>`+
		`<p><a><span class="invisible">https://</span><span>b.example/x</span></a></p>`, everyone, ""),
	toot("<p>spoiler</p>", `"as:Public"`, `,"summary":"films"`),
	toot("unlisted", `["https://a.example/users/ana/followers"]`, `,"cc":`+everyone),
	toot("direct", `["https://b.example/users/li"]`, ""),
	toot("nobody", `null`, ""),
	toot("local", everyone, `,"localOnly":true`),
	toot("", everyone, ""),
	`{"type":"Announce","to":` + everyone + `,"object":"https://b.example/1"}`,
}, ",") + "]}"

func tweetJSON(id, body string, year int, more string) string {
	return fmt.Sprintf(`{"tweet":{"id_str":%q,"retweeted":false,"full_text":%q,"created_at":"Wed Jan 01 10:00:00 +0000 %d"%s}}`, id, body, year, more)
}

var tweets = "window.YTD.tweets.part0 = [\n" + strings.Join([]string{
	tweetJSON("1", "Q&amp;A https://t.co/a https://t.co/p", 2020,
		`,"entities":{"urls":[{"url":"https://t.co/a","expanded_url":"https://b.example/?a&b"}],"media":[{"url":"https://t.co/p"}]}`),
	tweetJSON("2", "RT @li: hers", 2020, ""),
	tweetJSON("3", "tpyo", 2024, `,"edit_info":{"initial":{"editTweetIds":["3","4"]}}`),
	tweetJSON("4", "typo", 2024, `,"edit_info":{"edit":{"editControlInitial":{"editTweetIds":["3","4"]}}}`),
	tweetJSON("5", "for my circle", 2023, ""),
}, ",\n") + "\n]"

func gzipped(t *testing.T, content string) string {
	t.Helper()
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write([]byte(content))
	if err = errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

// pack returns the paths of a folder, a zip and a tar.gz that hold files.
func pack(t *testing.T, files map[string]string) []string {
	t.Helper()
	tree := fstest.MapFS{}
	for name, content := range files {
		tree[name] = &fstest.MapFile{Data: []byte(content)}
	}
	var zipped, tarred bytes.Buffer
	dir, z, w := t.TempDir(), zip.NewWriter(&zipped), tar.NewWriter(&tarred)
	if err := errors.Join(os.CopyFS(dir, tree), z.AddFS(tree), z.Close(), w.AddFS(tree), w.Close()); err != nil {
		t.Fatal(err)
	}
	return []string{dir, writeFile(t, "a.zip", zipped.String()), writeFile(t, "a.tar.gz", gzipped(t, tarred.String()))}
}

// checkPacked reads files in every packing, and through the bare file if one is named.
func checkPacked(t *testing.T, files map[string]string, bare string, want ...string) {
	t.Helper()
	paths := pack(t, files)
	if bare != "" {
		paths = append(paths, filepath.Join(paths[0], bare))
	}
	for _, path := range paths {
		if got := summarise(path, Options{}); !slices.Equal(got, want) {
			t.Errorf("%s gives\n%q, want\n%q", filepath.Base(path), got, want)
		}
	}
}

func TestMastodonArchive(t *testing.T) {
	checkPacked(t, map[string]string{"outbox.json": outbox, "likes.json": `{"orderedItems":["x"]}`, "media/a/b/outbox.json": "?"}, "outbox.json",
		"2020-01-02T03:04:05Z Ice & #snow\n1 < 2\n\nhttps://b.example/x", "2020-01-02T03:04:05Z CW: films\n\nspoiler",
		"not public", "not public", "not public", "not public", "without text", "reposted")
}

func TestTwitterArchive(t *testing.T) {
	files := map[string]string{
		"x/data/tweets.js":               tweets,
		"x/data/twitter-circle-tweet.js": "window.YTD.twitter_circle_tweet.part0 = [" + tweetJSON("5", "for my circle", 2023, "") + "]",
		"x/data/deleted-tweets.js":       "window.YTD.deleted_tweets.part0 = [" + tweetJSON("6", "gone", 2020, "") + "]",
		"x/data/protected-history.js": `window.YTD.protected_history.part0 = [
			{"protectedHistory":{"protectedAt":"2021-02-01T00:00:00.000Z","action":"Unprotect"}},
			{"protectedHistory":{"protectedAt":"2021-01-01T00:00:00.000Z","action":"Protect"}}]`,
	}
	want := []string{"2020-01-01T10:00:00Z Q&A https://b.example/?a&b", "reposted", "edited later", "2024-01-01T10:00:00Z typo", "not public"}
	checkPacked(t, files, "x/data/tweets.js", want...)

	files["x/data/tweets-part1.js"] = `window.YTD.tweet.part1 = [{"id_str":"7","text":"old","created_at":"Fri Jan 01 10:00:00 +0000 2010"}];`
	checkPacked(t, files, "", append([]string{"2010-01-01T10:00:00Z old"}, want...)...)

	files["x/data/protected-history.js"] = `window.YTD.protected_history.part0 = [{"protectedHistory":{"action":"Protect"}}]`
	checkPacked(t, files, "", slices.Repeat([]string{"not public"}, 6)...)
}

func TestTweetsFromTheTimeOfCircle(t *testing.T) {
	const published = "2023-01-01T10:00:00Z for my circle"
	for _, c := range []struct {
		circles string
		options Options
		want    string
	}{
		{"", Options{}, "not known to be public"},
		{`[{"twitterCircle":{"id":"1"}}]`, Options{}, "not known to be public"},
		{"[]", Options{}, published},
		{"", Options{NoCircle: true}, published},
		{"[]", Options{Circle: true}, "not public"},
	} {
		files := map[string]string{"tweets.js": tweets}
		if c.circles != "" {
			files["twitter-circle.js"] = "window.YTD.twitter_circle.part0 = " + c.circles
		}
		if got := summarise(pack(t, files)[0], c.options); !strings.HasPrefix(got[4], c.want) || !strings.HasSuffix(got[3], "typo") {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}

func TestWrongArchivesAreNamed(t *testing.T) {
	truncated := func(path string) string {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return writeFile(t, filepath.Base(path), string(content[:len(content)-4]))
	}
	good := pack(t, map[string]string{"outbox.json": outbox})
	for want, paths := range map[string][]string{
		"holds neither":          pack(t, map[string]string{"notes.txt": "a"}),
		"more than one archive":  pack(t, map[string]string{"a/outbox.json": outbox, "b/outbox.json": outbox}),
		"is a spreadsheet":       pack(t, map[string]string{"xl/workbook.xml": ""})[1:2],
		"not downloaded in full": {truncated(good[1]), truncated(good[2])},
		"not public tweets":      {writeFile(t, "a.js", strings.Replace(tweets, "tweets", "deleted_tweets", 1))},
		"which tweets were public": pack(t, map[string]string{
			"tweets.js": tweets, "protected-history.js": "window.YTD.protected_history.part0 = [{}]",
		}),
	} {
		for _, path := range paths {
			if got := summarise(path, Options{}); !strings.Contains(got[len(got)-1], want) {
				t.Errorf("%s gives %q, want %q", filepath.Base(path), got, want)
			}
		}
	}
}

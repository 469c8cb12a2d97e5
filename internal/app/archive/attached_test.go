package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const threadWithText = `[{"media": [{"creation_timestamp": 1700000007, "title": "My recipe:",
	"text_app_post": {"snippet_text_attachment": %q}}]}]`

func TestQuotesAndAttachedTextsAreKept(t *testing.T) {
	const quoted = "https://twitter.com/harbour/status/17"
	story := "So it goes" + strings.Repeat(" on and on", 30)
	tweets := pack(t, map[string]string{
		"tweets.js": fmt.Sprintf(`window.YTD.tweets.part0 = [{"tweet": {"id_str": "18", "full_text": %q,
			"created_at": "Mon Jun 03 09:30:00 +0000 2024",
			"entities": {"urls": [{"url": "https://t.co/a", "expanded_url": %q}]}}}]`, story[:270]+"… https://t.co/a", quoted),
		"note-tweet.js": fmt.Sprintf(`window.YTD.note_tweet.part0 = [{"noteTweet":
			{"createdAt": "2024-06-03T09:30:00.000Z", "core": {"text": %q}}}]`, story),
	})[0]
	sky := func(record string) string {
		return writeFile(t, "posts.json", `[{"$type": "app.bsky.feed.post", "text": "False",
			"createdAt": "2024-06-03T09:30:00.000Z", "embed": {"record": `+record+`}}]`)
	}
	const record, link = `{"uri": "at://did:plc:h/app.bsky.feed.post/3k"}`, "https://bsky.app/profile/did:plc:h/post/3k"
	for _, c := range []struct{ path, text, attached string }{
		{tweets, story, quoted},
		{sky(record), "False", link},
		{sky(`{"record": ` + record + `}`), "False", link},
		{writeFile(t, "posts.json", fmt.Sprintf(threadWithText, "quinces")), "My recipe:", "quinces"},
	} {
		got := records(t, c.path)[0]
		if got.Text != c.text+"\n"+c.attached || !slices.Contains(got.Former, Version{c.text, got.Time}) {
			t.Errorf("%q is dropped, or would double an earlier import: %+v", c.attached, got)
		}
	}
}

func TestAnAttachedTextThatDoesNotFitIsRemarkedOn(t *testing.T) {
	got := records(t, writeFile(t, "posts.json", fmt.Sprintf(threadWithText, strings.Repeat("honey ", 100))))[0]
	if got.Text != "My recipe:" || !got.Shortened {
		t.Errorf("%+v", got)
	}
}

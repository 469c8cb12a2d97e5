package archive

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

func records(t *testing.T, path string) (all []Record) {
	t.Helper()
	if err := Read(path, Options{}, func(r Record) error { all = append(all, r); return nil }); err != nil {
		t.Fatal(err)
	}
	return all
}

const mentionMarkup = `<p><span class="h-card"><a href="https://social.b.example/@li" class="u-url mention">@<span>li</span></a></span> and ` +
	`<a href="https://a.example/@li">@<span>li</span></a>: 1 &lt; 2</p>`

func TestMentionsKeepTheirServer(t *testing.T) {
	for content, former := range map[string]string{
		toot(mentionMarkup, everyone, `,"summary":"sums","tag":[{"type":"Mention","name":"@li","href":"https://a.example/users/li"},
			{"type":"Mention","name":"@li@b.example","href":"https://social.b.example/users/li"}]`): "CW: sums\n\n@li and @li: 1 < 2",
		fmt.Sprintf(`{"created_at":"2020-01-02T03:04:05.000Z","visibility":"public","spoiler_text":"sums","text":null,"content":%q,"reblog":null,
			"account":{"locked":true},"mentions":[{"acct":"li@b.example","url":"https://social.b.example/@li"}]}`, mentionMarkup): mentionMarkup,
	} {
		got := records(t, writeFile(t, "a.json", "["+content+"]"))[0]
		if got.Text != "CW: sums\n\n@li@b.example and @li@a.example: 1 < 2" || !slices.Contains(got.Former, Version{former, got.Time}) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestMisskeyNotes(t *testing.T) {
	const note = `{"id":"9a","text":%s,"createdAt":"2023-05-06T07:08:09.000Z","fileIds":[],"replyId":null,"renoteId":null,"poll":null,` +
		`"cw":%s,"visibility":"public","visibleUserIds":[],"localOnly":%v,"reactionAcceptance":"likeOnly"}`
	content := fmt.Sprintf("["+note+",\n"+note+",\n"+note+"]", `"1 <b> 2"`, `"sums"`, false, `"us"`, "null", true, "null", "null", false)
	want := []string{"2023-05-06T07:08:09Z CW: sums\n\n1 <b> 2", "not public", "without text"}
	if got := summarise(writeFile(t, "notes.json", content), Options{}); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestLongTweetsComeWhole(t *testing.T) {
	note := func(second int, body string) string {
		return fmt.Sprintf(`{"noteTweet":{"noteTweetId":"9","createdAt":"2025-01-01T10:00:0%d.000Z","core":{"text":%q,
			"urls":[{"shortUrl":"https://t.co/n","expandedUrl":"https://b.example/n"}]}}}`, second, body)
	}
	filler := strings.Repeat("and so on ", 24) // Twitter cuts a long tweet at about 280 characters
	checkPacked(t, map[string]string{
		"data/tweets.js": "window.YTD.tweets.part0 = [" + strings.Join([]string{
			tweetJSON("1", "@li Salt &amp; https://t.co/x "+filler+"pep… https://t.co/self", 2025, ""),
			tweetJSON("2", "Salt", 2025, ""), tweetJSON("3", "Well…", 2025, ""), tweetJSON("4", "On and"+strings.Repeat(" on", 90)+"…", 2025, ""),
		}, ",") + "]",
		"data/note-tweet.js": "window.YTD.note_tweet.part0 = [" + note(0, "On and"+strings.Repeat(" on", 200)) + "," + note(1, "Salt & https://t.co/n "+filler+"pepper") + "]",
	}, "", "2025-01-01T10:00:00Z @li Salt & https://b.example/n "+filler+"pepper", "2025-01-01T10:00:00Z Salt", "2025-01-01T10:00:00Z Well…",
		"too long: data/tweets.js, line 1: the post has 606 characters, and at most 500 are allowed")
}

func TestAnAccountThatOptedOutOfSearchIsPointedOut(t *testing.T) {
	for actor, want := range map[string]string{`{"indexable":false}`: optedOutOfSearch, `{"indexable":true}`: ""} {
		for _, path := range pack(t, map[string]string{"outbox.json": outbox, "actor.json": actor}) {
			if got := records(t, path)[0].Caution; got != want {
				t.Errorf("%s: %q", actor, got)
			}
		}
	}
	status := writeFile(t, "a.jsonl", `{"content":"<p>a</p>","created_at":"2020-01-02","account":{"noindex":true}}`)
	if got := records(t, status)[0].Caution; got != optedOutOfSearch {
		t.Errorf("a status: %q", got)
	}
}

func TestSelection(t *testing.T) {
	all := records(t, writeFile(t, "a.json", "["+strings.Join([]string{
		toot("tpyo", everyone, `,"id":"1"`), toot("typo", everyone, `,"id":"1","updated":"2020-02-01T00:00:00Z"`),
		toot("typ", everyone, `,"id":"1","updated":"2020-01-05T00:00:00Z"`),
		toot("twice", everyone, ""), toot("twice", everyone, ""),
		toot("gone", everyone, `,"id":"2"`), `{"type":"Delete","object":{"id":"2"}}`,
		toot("hidden", everyone, `,"id":"3"`), toot("hidden", "[]", `,"id":"3"`),
		`{"id":"e1","pubkey":"ab","kind":1,"created_at":1580551200,"content":"regret"}`,
		`{"id":"e2","pubkey":"ab","kind":5,"created_at":1580551201,"tags":[["e","e1"]]}`,
	}, ",")+"]"))
	var selection Selection
	for _, r := range all {
		selection.Add(r)
	}
	leftOut := map[Reason]int{}
	chosen, at := selection.Settle(leftOut), all[0].Time
	if !maps.Equal(chosen, map[Fingerprint]int{FingerprintOf("typo", at): 1, FingerprintOf("twice", at): 3}) ||
		!maps.Equal(leftOut, map[Reason]int{Superseded: 2, Repeated: 1, Withdrawn: 2, NotPublic: 1}) {
		t.Errorf("chose %v and left out %v", chosen, leftOut)
	}
}

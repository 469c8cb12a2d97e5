package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestMarkupKeepsWordsApartAndLinksWhole(t *testing.T) {
	for markup, want := range map[string]string{
		`<ul><li>fruit<ul><li>quince</li></ul></li></ul>`:                     "fruit\nquince",
		`she wrote<blockquote><p>nevermore</p></blockquote>so`:                "she wrote\n\nnevermore\n\nso",
		`<table><tr><td>high</td><td>tide</td></tr></table>a<hr>b`:            "high\ntide\na\nb",
		`open on <del>Monday</del> Tuesday`:                                   "open on ~~Monday~~ Tuesday",
		`read <a href="https://b.example/t">this</a>`:                         "read this (https://b.example/t)",
		`<a href="https://b.example/a-long-path">b.example/a-lo…</a>`:         "https://b.example/a-long-path",
		`<a href="https://b.example/caf%C3%A9/">https://b.example/café</a>`:   "https://b.example/café",
		`<p><a href="https://a.example/tags/snow">#<span>snow</span></a></p>`: "#snow",
	} {
		checkSavedAnyway(t, status(1, "wren", "public", markup), "", "", want)
	}
}

func TestColumnsOfTrueAndFalse(t *testing.T) {
	checkSavedAnyway(t, `{"text":"a","time":"2024-01-31","content_warning":"FALSE"}`, "", "", "a")
	checkSavedAnyway(t, `{"text":"NULL","time":"2024-01-31","cw":"NULL","reblog":"NULL","deleted_at":"NULL"}`, "", "", "NULL")
	checkSavedAnyway(t, `{"text":"a","time":"2024-01-31","cw":true}`, "", "", "CW\n\na")
	checkSavedAnyway(t, `{"text":"a","date":"2024-01-31","published":true}`+"\n"+`{"text":"b","date":"2024-01-30","published":false}`, "", "1 not public", "a")
	checkSavedAnyway(t, `{"text":"a","published":true,"published_at":"2024-01-31T09:30:00Z"}`, "", "", "a")
	checkSavedAnyway(t, `{"text":"a","date":"2024-01-31","published":true,"published_at":""}`, "", "", "a")
	const draft = `{"text":"a","created_at":"2024-01-31","published_at":null}`
	checkSavedAnyway(t, draft, "", "as in a draft")
	checkSavedAnyway(t, draft, "--ignore-field published_at", "", "a")
	checkSavedAnyway(t, `{"Tweet":1,"Tweet text":"a","Date":"2024-01-31"}`, "--was-public --ignore-field Tweet", "", "a")
}

func TestTimesInSeveralColumns(t *testing.T) {
	for fields, want := range map[string]string{
		`"created_at":"2024-01-31","time":"09:30"`:                        "2024-01-31T09:30:00Z",
		`"created_at":"2024-01-31T09:30:05Z","time":"10:30"`:              "2024-01-31T09:30:05Z",
		`"created_at":"","timestamp":"2024-01-31 09:30"`:                  "2024-01-31T09:30:00Z",
		`"date":"2024-01-31","time":"09:30","timezone":"America/Chicago"`: "2024-01-31T15:30:00Z",
		`"date":"2024-01-31","time":"09:30","tz":"UTC+01:00"`:             "2024-01-31T08:30:00Z",
		`"time":"2024-01-31T09:30:00Z","tz":"CST"`:                        "2024-01-31T09:30:00Z",
		`"time":"2024-01-31 09:30","tz":"CST"`:                            `"CST" is not a zone`,
	} {
		checkSavedAnyway(t, `{"text":"a",`+fields+"}", "--dry-run", want)
	}
}

func TestABlankFieldDoesNotHideItsSynonym(t *testing.T) {
	const at = `"time":"2024-01-01T10:00:00Z",`
	checkSavedAnyway(t, `{`+at+`"text":"hers","reblog":"","is_retweet":true}`, "", "1 reposted")
	checkSavedAnyway(t, `{`+at+`"text":"grim","spoiler_text":"","content_warning":"death"}`, "", "", "CW: death\n\ngrim")
	checkSavedAnyway(t, `{`+at+`"text":"short","full_text":""}`, "", "", "short")
	checkSavedAnyway(t, `{`+at+`"text":"tpyo","uri":"","id":7,"edited_at":""}`+"\n"+`{`+at+`"text":"typo","uri":"","id":7,"edited_at":"2024-02-01"}`, "", "", "typo")
	checkSavedAnyway(t, `{`+at+`"text":"regret","id":1,"deleted_at":""}`+"\n"+`{"time":"","text":"","id":1,"deleted_at":"2024-02-01"}`, "", "1 deleted")
	checkFiles(t, fileCase{"a.jsonl", `{` + at + `"text":"regret","id":1}` + "\n" + `{"id":1,"deleted":true}`, "--skip-bad", nil, "1 deleted"})
}

func TestWarningsAndLinksOfNostrAndBluesky(t *testing.T) {
	checkSavedAnyway(t, event("1", "wren", 1, 0, "grim", `["content-warning"]`), "", "", "CW\n\ngrim")
	checkSavedAnyway(t, event("1", "wren", 1, 0, "grim", `["content-warning",""]`), "", "", "CW\n\ngrim")
	const link = `{"index":{"byteStart":%d,"byteEnd":%d},"features":[{"$type":"app.bsky.richtext.facet#link","uri":"https://b.example/tides"}]}`
	const post = `{"$type":"app.bsky.feed.post","text":%q,"createdAt":"2024-06-01T10:00:00.000Z","langs":["en"],%s}`
	checkSavedAnyway(t, fmt.Sprintf(post, "é b.example/ti... ok", `"facets":[`+fmt.Sprintf(link, 3, 18)+"]"),
		"--was-public", "", "é https://b.example/tides ok")
	checkSavedAnyway(t,
		fmt.Sprintf(post, "see this", `"facets":[`+fmt.Sprintf(link, 4, 8)+","+fmt.Sprintf(link, 5, 99)+"]"),
		"--was-public", "", "see this (https://b.example/tides)")
	checkSavedAnyway(t, fmt.Sprintf(post, "look", `"embed":{"external":{"uri":"https://b.example/tides"}}`),
		"--was-public", "", "look\nhttps://b.example/tides")
}

func TestJSONThatHoldsAListOfPosts(t *testing.T) {
	const records = "{\n\"records\": [{\"uri\":\"at://did:plc:x/app.bsky.feed.post/1\",\"cid\":\"b\",\n" +
		`"value":{"$type":"app.bsky.feed.post","text":"hello","createdAt":"2024-06-01T10:00:00.000Z"}}]}`
	pageTwo := strings.NewReplacer("hello", "page two", "post/1", "post/2").Replace(records)
	favourites := strings.Repeat(status(3, "li", "public", "hers")+",", 6000) + status(3, "li", "public", "hers") // more than a record may be
	checkFiles(t,
		fileCase{"a.json", records, "--was-public", []string{"hello"}, ""},
		fileCase{"a.json", records + "\n" + pageTwo, "--was-public", []string{"hello", "page two"}, ""},
		fileCase{"a.json", `{"favourites":[` + favourites + `],"statuses":[` + status(1, "wren", "public", "mine") + "," + status(2, "wren", "private", "secret") + "]}", "", []string{"mine"}, "1 not public"},
		fileCase{"a.json", "{\n\"text\": \"a\",\n\"time\": \"2020-01-02\"\n}\n{\n\"text\": \"b\",\n\"time\": \"2020-01-02\"\n}", "", []string{"a", "b"}, ""},
		fileCase{"a.json", `{"private":true,"records":[{"text":"a","time":"2020-01-02"}]}`, "", nil, "of no known export"},
		fileCase{"a.json", "{\n\"messages\": [{\"text\":\"a\",\"time\":\"2020-01-02\"}]}", "", nil, `no field is named "text", only "messages"`},
	)
}

func TestWholeNumbersSavedAsFractions(t *testing.T) {
	checkSavedAnyway(t, `{"id":7.0,"text":"2.0","time":1706693400.0,"is_retweet":0.0,"private":0.0}`, "--dry-run --json", `{"text":"2.0","time":"2024-01-31T09:30:00Z","id":"7"}`)
	checkSavedAnyway(t, `{"pubkey":"wren","kind":1.0,"created_at":1706693400.0,"content":"a"}`, "", "", "a")
	checkSavedAnyway(t, `{"$type":"app.bsky.feed.post","text":"see b.exa...","createdAt":"2024-06-01",`+
		`"facets":[{"index":{"byteStart":4.0,"byteEnd":12.0},"features":[{"uri":"https://b.example"}]}]}`,
		"--was-public", "", "see https://b.example")
}

func TestAWarningAloneIsNoPost(t *testing.T) {
	checkSavedAnyway(t, `{"text":"","time":"2024-01-31","cw":"food"}`, "", "1 without text")
}

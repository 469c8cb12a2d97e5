package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// All records here are invented, in the shapes that the services export.

func fileOf(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// published imports a file, and returns the texts that reached the peer and what the command said.
func published(t *testing.T, name, content string, flags ...string) (texts []string, said string) {
	t.Helper()
	peer := newScriptedPublisher(func(string, int) (api.State, error) { return api.Saved, nil })
	_, stdout, stderr := importThrough(t, peer)(append(flags, fileOf(t, name, content))...)
	for text := range peer.offers {
		texts = append(texts, text)
	}
	slices.Sort(texts)
	return texts, stdout + stderr
}

// A fileCase is a file, the flags given with it, the texts that it publishes and a part of what the command says.
type fileCase struct {
	name, content, flags string
	want                 []string
	says                 string
}

func checkFiles(t *testing.T, cases ...fileCase) {
	t.Helper()
	for _, c := range cases {
		got, said := published(t, c.name, c.content, strings.Fields(c.flags)...)
		if !slices.Equal(got, c.want) || !strings.Contains(said, c.says) {
			t.Errorf("%s with %q\npublishes %q, want %q and %q in:\n%s", c.content, c.flags, got, c.want, c.says, said)
		}
	}
}

// tableOf saves JSON lines of one shape as CSV, with nested values as JSON in their cells.
func tableOf(t *testing.T, lines string) string {
	t.Helper()
	var names, rows []string
	for line := range strings.Lines(lines) {
		var record map[string]json.RawMessage
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			t.Fatal(err)
		}
		if names == nil {
			for name := range record {
				names = append(names, name)
			}
			slices.Sort(names)
		}
		var row []string
		for _, name := range names {
			value := string(record[name])
			_ = json.Unmarshal(record[name], &value) // anything but a string stays as it is
			row = append(row, `"`+strings.ReplaceAll(value, `"`, `""`)+`"`)
		}
		rows = append(rows, strings.Join(row, ","))
	}
	return strings.Join(names, ",") + "\n" + strings.Join(rows, "\n")
}

// checkSavedAnyway checks JSON lines as they are, as an array and as a table.
func checkSavedAnyway(t *testing.T, lines, flags, says string, want ...string) {
	t.Helper()
	checkFiles(t, fileCase{"a.jsonl", lines, flags, want, says},
		fileCase{"a.json", "[" + strings.ReplaceAll(lines, "\n", ",") + "]", flags, want, says},
		fileCase{"a.csv", tableOf(t, lines), flags, want, says})
}

func TestFieldsThatAreNotUnderstoodNeedTheMembersWord(t *testing.T) {
	for _, field := range []string{`"tier":2`, `"address":"+15550100"`, `"likes":3`, `"approved":""`, `"sender":"wren"`, `"kind":1`, `"body":"other"`} {
		line := `{"text":"the spare key","time":"2020-01-02",` + field + "}"
		name := strings.Split(field, `"`)[1]
		checkSavedAnyway(t, line, "--yes --skip-bad --was-public", "--ignore-field '"+name+"'")
		checkSavedAnyway(t, line, "", `"the spare key"`)
		checkSavedAnyway(t, line, "--dry-run --json", "nothing was published")
		checkSavedAnyway(t, line, "--dry-run", "│ the spare key")
		checkSavedAnyway(t, line, "--ignore-field "+name, "", "the spare key")
	}
	checkSavedAnyway(t, `{"text":"a","time":"2020-01-02","spoiler_text":"","visibility":"public","account":"wren","tier":2}`, "", "--ignore-field 'tier'")
	checkSavedAnyway(t, `{"text":"a","time":"2020-01-02","post_password":"hunter2"}`, "", "1 not public")
	checkFiles(t, fileCase{"a.csv", "text,time,it's $(x)\na,2020-01-02,2", "", nil, `--ignore-field 'it'\''s $(x)'`})
}

func TestPlainFilesNeedNoWord(t *testing.T) {
	const plain = `{"id":"7","text":"{\"a\": 1}","time":"2020-01-02","edited_at":"2020-01-03","cw":"","visibility":"public","private":false}`
	checkSavedAnyway(t, plain, "", "", `{"a": 1}`)
	var lines, notes strings.Builder
	Run(t.Context(), []string{"import", "--dry-run", "--json", fileOf(t, "a.jsonl", plain)}, nil, &lines, &notes)
	checkFiles(t, fileCase{"a.jsonl", lines.String(), "", []string{`{"a": 1}`}, ""})
}

func TestPrivateIsHeardUnderAnyName(t *testing.T) {
	for field, says := range map[string]string{
		`"conversation":{"visibility":"direct"}`: "1 not public", `"source":{"privacy":"private"}`: "1 not public",
		`"platform_data":{"private":true}`: "1 not public", `"pleroma":{"visibility":"direct"}`: "1 not public",
		`"author":{"visibility":"private"}`: "1 not public", `"account":{"public":false}`: "1 not public",
		`"user":{"protected":1}`: "1 not public", `"user":{"is_private":"yes"}`: "1 not public",
		`"meta":"{\"visibility\":\"private\"}"`: "1 not public", `"user.protected":"True"`: "1 not public",
		`"conversation_type":"dm"`: `(here "dm")`, `"editorial_status":"draft"`: `(here "draft")`, `"source":"DM"`: `(here "DM")`,
		`"tags":["private"]`: `(here "private")`, `"source":"{'privacy': 'private'}"`: "cannot tell",
	} {
		line := `{"text":"a","time":"2020-01-02",` + field + "}"
		checkSavedAnyway(t, line, "", says)
		if says == "1 not public" { // the member's word about a field does not cover what is inside it
			checkSavedAnyway(t, line, "--ignore-field "+strings.FieldsFunc(field, func(r rune) bool { return r == '"' || r == '.' })[0], "")
		}
	}
	checkSavedAnyway(t, `{"message":"{\"text\":\"a\",\"visibility\":\"private\"}","time":"2020-01-02"}`, "", "1 not public")
}

func TestMisskeyNotesNeedTheMembersWord(t *testing.T) {
	const note = `{"id":"9a","text":"a","createdAt":"2023-05-06T07:08:09.000Z","fileIds":[],"renoteId":null,"visibility":"public"%s}`
	checkSavedAnyway(t, fmt.Sprintf(note, ""), "--yes", "--was-public")
	checkSavedAnyway(t, fmt.Sprintf(note, ""), "--was-public", "", "a")
	checkSavedAnyway(t, fmt.Sprintf(note, `,"user":{"makeNotesHiddenBefore":-3600}`), "--was-public", "makeNotesHiddenBefore")
}

func TestTwittersRulesApplyHoweverTweetsAreSaved(t *testing.T) {
	for _, shape := range []string{
		`{"tweet_id":"%d","timestamp":%q,"source":"web","text":%q,"retweeted_status_id":"","expanded_urls":"https://b.example/menu"}`,
		`{"id_str":"%d","created_at":%q,"text":%q,"user":{"id":5},"entities":{"urls":[{"url":"https://t.co/a","expanded_url":"https://b.example/menu"}]}}`,
		`{"id":"%[1]d","edit_history_tweet_ids":["%[1]d"],"created_at":%q,"text":%q,"entities":{"urls":[{"url":"https://t.co/a","expanded_url":"https://b.example/menu"}]}}`,
	} {
		lines := fmt.Sprintf(shape, 1, "2016-01-31 09:30:07", "fish &amp; chips https://t.co/a") + "\n" +
			fmt.Sprintf(shape, 2, "2022-08-01 09:30:07", "for my circle") + "\n" + fmt.Sprintf(shape, 3, "2016-02-01 09:30:07", "RT @li: hers")
		checkSavedAnyway(t, lines, "--yes", "--was-public")
		checkSavedAnyway(t, lines, "--was-public", "--no-circle", "fish & chips https://b.example/menu")
	}
	checkSavedAnyway(t, `{"date":"2016-01-31","tweet":"a"}`, "", "--was-public")
	checkSavedAnyway(t, `{"date":"2016-01-31","text":"a","url":"https://x.com/wren/status/1"}`, "--ignore-field url", "--was-public")
	checkSavedAnyway(t, `{"date":"2016-01-31","text":"a","tweet_id":"1","tier":2}`, "--was-public", "--ignore-field 'tier'")
}

func event(id, author string, kind, second int, content, tags string) string {
	return fmt.Sprintf(`{"id":%q,"pubkey":%q,"kind":%d,"created_at":%d,"content":%q,"tags":[%s],"sig":"00"}`, id, author, kind, 1700000000+second, content, tags)
}

func status(id int, acct, visibility, content string) string {
	return fmt.Sprintf(`{"id":"%d","created_at":"2024-04-01T10:00:0%[1]d.000Z","spoiler_text":"","visibility":%[3]q,"content":%[4]q,`+
		`"reblog":null,"reblogs_count":0,"tags":[{"name":"home"}],"account":{"id":"4","acct":%[2]q,"indexable":true}}`, id, acct, visibility, content)
}

func TestAFileWithSeveralAuthorsAsksWhose(t *testing.T) {
	const activity = `{"type":"Create","actor":%q,"to":["as:Public"],"object":{"content":%q,"published":"2020-01-02T03:04:05Z"}}`
	const bluesky = `{"uri":"at://%s/app.bsky.feed.post/1","value":{"$type":"app.bsky.feed.post","text":%q,"createdAt":"2020-01-02"}}`
	const tweet = `{"id_str":"1","full_text":%[2]q,"created_at":"2020-01-02","user":{"screen_name":%[1]q,"protected":false}}`
	for _, record := range []func(author, text string) string{
		func(author, text string) string { return event(text, author, 1, 0, text, "") },
		func(author, text string) string { return status(len(author), author, "public", text) },
		func(author, text string) string { return fmt.Sprintf(tweet, author, text) },
	} {
		lines := record("wren", "mine") + "\n" + record("li", "hers")
		checkSavedAnyway(t, lines, "--yes", `--author 'li'  (1 record, such as "hers")`)
		checkSavedAnyway(t, lines, "--author wren", "1 by someone else", "mine")
		checkSavedAnyway(t, lines, "--author ana", "names nobody")
	}
	for _, shape := range []string{activity, bluesky} {
		lines := fmt.Sprintf(shape, "wren", "mine") + "\n" + fmt.Sprintf(shape, "li", "hers")
		checkFiles(t, fileCase{"a.jsonl", lines, "", nil, "2 authors"},
			fileCase{"a.jsonl", lines, "--author wren --was-public", []string{"mine"}, ""})
	}
	checkFiles(t, fileCase{"a.csv", "type,to/0,object/content,object/published\nCreate,Public,open,2020-01-02\nCreate,li,closed,2020-01-02", "", []string{"open"}, ""})
	checkSavedAnyway(t, status(1, "wren", "private", "mine")+"\n"+status(2, "li", "public", "hers"), "", "2 authors")
	checkFiles(t, fileCase{"a.csv", "created_at,content,spoiler_text,visibility,account.acct\n2020-01-02,mine,,public,wren\n2020-01-03,hers,,public,li", "", nil, "2 authors"},
		fileCase{"a.csv", "date,username,message\n2020-01-02,wren,mine\n2020-01-03,li,hers", "--author wren", nil, "--ignore-field 'username'"})
}

func TestOnlyItsAuthorWithdrawsANostrNote(t *testing.T) {
	note := event("1", "wren", 1, 0, "mine", "") + "\n"
	checkSavedAnyway(t, note+event("2", "li", 5, 1, "", `["e","1"]`), "--author wren", "", "mine")
	checkSavedAnyway(t, note+event("2", "li", 5, 1, "", `["e","1"]`), "--author wren --author li", "", "mine")
	checkSavedAnyway(t, note+event("2", "wren", 5, 1, "", `["e","1"]`), "", "1 deleted")
	checkSavedAnyway(t, note+event("2", "wren", 1, 1, "for a day", `["expiration","1700086400"]`), "", "1 not public", "mine")
	checkSavedAnyway(t, note+event("2", "wren", 62, 1, "", `["relay","ALL_RELAYS"]`)+"\n"+event("3", "wren", 1, 2, "back", ""), "", "1 deleted", "back")
	checkFiles(t, fileCase{"a.jsonl", `["EVENT",` + strings.TrimSpace(note) + "]\n" + `["EVENT","sub",` + event("2", "wren", 5, 1, "", `["e","1"]`) + "]", "--skip-bad", nil, "1 deleted"},
		fileCase{"a.csv", "pubkey,kind,created_at,content,tags\nwren,1,1700000000,a,\"[['-']]\"", "--skip-bad", nil, "write them as JSON"})
}

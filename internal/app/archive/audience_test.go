package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// outcome reads a file of one record, and says "imported", why it is left out, or the error.
func outcome(t *testing.T, name, content string, options Options) string {
	t.Helper()
	got := summarise(writeFile(t, name, content), options)
	if len(got) != 1 {
		t.Fatalf("%q gives %q", content, got)
	}
	if strings.HasPrefix(got[0], "20") {
		return "imported"
	}
	return got[0]
}

func TestEveryFieldHasASay(t *testing.T) {
	const stops = "error: "
	for want, cases := range map[string][]string{
		"imported": {
			"visibility=Public privacy=everyone", "Private?=no local_only=FALSE", "post_visibility=public", "federated=true", "deleted_at=",
			"likes=1 pinned=true sensitive=true", "followers_count=3 shares=1", "publication_date=2020-01-01 local_time=10:00",
			"category=birds location=home", "in_reply_to_id=7 reply_settings=everyone", "kind=1", "followers=120 source=X", "shared_with=", "published=true",
		},
		"not public": {
			"visibility=public privacy=private", "visibility=public visibility=direct", "public=yes is_public=no", "private=no protected=yes",
			"Private?=yes", "post_visibility=followers", "Post-Privacy=OnlyMe", "local_only=true", "localOnly=1", "isDM=TRUE", "is_draft=y",
			"public=", "federated=false", "published=false", "deleted_at=2021-01-01", "visibility=home", "visibility=specified", "kind=4",
			"status_visibility=unlisted odd=true", "Followers-only=yes",
		},
		"unreadable": {"visibility=2", "Private?=maybe", "visibility=public audience=team"},
		stops: {
			"shared_with=ana", "status=draft", "type=DM", "status=public", "Sichtbarkeit=alle", "Privé=oui", "公開範囲=全体", "close_circle=0",
			"to=li", "private_account=true", "for_friends=1", "status=scheduled", "inner=true", "Freunde=x", "recipient_id=12", "visibility=public limited_scope=mutual", "not_for_public=false",
		},
	} {
		for _, c := range cases {
			header, row, object, last := "text,time", "a,2020-01-02", `{"text":"a","time":"2020-01-02"`, ""
			for pair := range strings.FieldsSeq(c) {
				name, value, _ := strings.Cut(pair, "=")
				header, row, object, last = header+","+name, row+","+value, object+fmt.Sprintf(",%q:%q", name, value), name
			}
			for name, content := range map[string]string{"a.csv": header + "\n" + row, "a.jsonl": object + "}"} {
				got := outcome(t, name, content, Options{})
				if !strings.HasPrefix(got, want) || want == stops && !strings.Contains(got, fmt.Sprintf("--ignore-field %q", last)) {
					t.Errorf("%s with %s: %s, want %s", name, c, got, want)
				}
				if want == stops && outcome(t, name, content, Options{Ignore: []string{last}}) != "imported" {
					t.Errorf("%s: %s cannot be ignored", name, c)
				}
			}
		}
	}
}

func TestNestedFieldsHaveASay(t *testing.T) {
	for more, want := range map[string]string{
		`"meta":{"flags":[{"visibility":"private"}]}`:               "not public",
		`"user":{"protected":true}`:                                 "not public",
		`"user":{"protected":false,"default_profile":true}`:         "imported",
		`"public_metrics":{"like_count":1},"visibleUserIds":[]`:     "imported",
		`"quote":{"visibility":"unlisted"},"card":{"type":"local"}`: "imported",
		`"meta":{"who":"team"}`:                                     `--ignore-field "meta.who"`,
		`"visibility":"public","visibleUserIds":["9a"]`:             `--ignore-field "visibleUserIds"`,
		`"privacy":{"value":"SELF"}`:                                "cannot tell from privacy",
	} {
		if got := outcome(t, "a.json", `[{"text":"a","time":"2020-01-02",`+more+"}]", Options{}); !strings.Contains(got, want) {
			t.Errorf("%s: %s, want %s", more, got, want)
		}
	}
}

func TestArchivesWithFieldsOfTheirOwn(t *testing.T) {
	for content, want := range map[string]string{
		toot("a", everyone, `,"directMessage":true`):                               "not public",
		toot("a", everyone, `,"local_only":true`):                                  "not public",
		toot("a", everyone, `,"to":["https://a.example/followers"]`):               "not public",
		toot("<p>just us 👁️</p>", everyone, ""):                                    "not public",
		toot("a", everyone, `,"searchableBy":["https://a.example/followers"]`):     `--ignore-field "searchableBy"`,
		toot("a", everyone, `,"sensitive":true,"inReplyTo":"x","atomUri":"x"`):     "imported",
		toot("a", everyone, `,"interactionPolicy":{"canQuote":["as:Public"]}`):     "imported",
		tweetJSON("1", "a", 2020, `,"limited_actions":"limit_trusted_friends"`):    `--ignore-field "limited_actions"`,
		tweetJSON("1", "a", 2020, `,"user":{"protected":true}`):                    "not public",
		tweetJSON("1", "a", 2020, `,"possibly_sensitive":true,"favorited":true`):   "imported",
		tweetJSON("1", "a", 2020, `,"in_reply_to_screen_name":"x","lang":"und"`):   "imported",
		`{"pubkey":"ab","kind":1,"created_at":1580551200,"content":"a","tags":[]}`: "imported",
		`{"pubkey":"ab","kind":4,"created_at":1580551200,"content":"YQ==?iv=YQ"}`:  "not public",
		`{"pubkey":"ab","kind":14,"created_at":1580551200,"content":"a"}`:          "not public",
		`{"pubkey":"ab","kind":1,"created_at":1580551200,"tags":[["-"]]}`:          "not public",
		`{"pubkey":"ab","kind":6,"created_at":1580551200,"content":"{}"}`:          "reposted",
	} {
		if got := outcome(t, "a.json", "["+content+"]", Options{}); !strings.Contains(got, want) {
			t.Errorf("%s: %s, want %s", content, got, want)
		}
	}
}

func TestGlitchDoesNotAlwaysMarkLocalPosts(t *testing.T) {
	const context = `"@context":[{"directMessage":"litepub:directMessage"}]`
	for more, want := range map[string]string{
		``:                                    "imported",
		`,"updated":"2020-01-03T00:00:00Z"`:   string(Doubtful),
		`,"published":"2026-02-01T00:00:00Z"`: string(Doubtful),
	} {
		items := `"orderedItems":[` + toot("a", everyone, more) + "]"
		if got := outcome(t, "outbox.json", "{"+context+","+items+"}", Options{}); !strings.HasPrefix(got, want) {
			t.Errorf("%s: %s, want %s", more, got, want)
		}
		if got := summarise(writeFile(t, "outbox.json", "{"+items+","+context+"}"), Options{}); !strings.Contains(got[1], "--no-local-only") {
			t.Errorf("%s, with the context last: %q", more, got)
		}
		if got := outcome(t, "outbox.json", "{"+context+","+items+"}", Options{NoLocalOnly: true}); strings.HasPrefix(got, string(Doubtful)) {
			t.Errorf("%s, on the member's word: %s", more, got)
		}
	}
}

func TestAnOpenQuoteNeverPublishesTheNextRow(t *testing.T) {
	for _, table := range []string{
		"text|time|visibility\n\"Well|2020-01-01|private\nsecret 5\"|2020-01-02|public\n",
		"time|visibility|text\n2020-01-01|public|\"Well\n2020-01-02|private|secret 5\"\n",
		"time|text|private\n2020-01-01|\"Well|no\n1/2/2020|secret|yes\n2020-01-03|5\"|no\n",
		"visibility|text\npublic|\"Well\ndirect|secret\"\n",
	} {
		for _, separator := range []string{"\t", ",", ";"} {
			if got := outcome(t, "a.tsv", strings.ReplaceAll(table, "|", separator), Options{}); !strings.Contains(got, "line 2: a quote seems to open") {
				t.Errorf("%q with %q: %s", table, separator, got)
			}
		}
	}
	if got := outcome(t, "a.csv", "text,time\n\"Yes, no,\nat home, private, late\",2020-01-01\n", Options{}); got != "imported" {
		t.Errorf("prose over two lines: %s", got)
	}
}

func TestJoinedTablesKeepTheirOwnColumns(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text,time,public\na,2020-01-01,yes\ntext,time,private\nb,2020-01-01,yes\n"), Options{})
	if want := []string{"2020-01-01T00:00:00Z a", "not public"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

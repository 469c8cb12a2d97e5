package cli

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
)

func TestARowThatHidesAPostHidesItsCopies(t *testing.T) {
	for _, rows := range []string{
		"text,time,visibility\nill,2024-01-31 09:30:17,public\nill,2024-01-31 09:30:17,private\n",
		"text,time,deleted\nill,2024-01-31 09:30,true\nill,2024-01-31 09:30:17,false\n",
		"text,time,deleted\nill,2024-01-31 09:30:17,false\nill,,true\n",
		"id,text,time,timezone,visibility\n7,ill,2024-01-31 10:30:17,Europe/Berlin,public\n" +
			"7,well,2024-01-31T09:30:17Z,,private\n",
		"id,text,time,deleted\n7,ill,2024-01-31 09:30:17,false\n7,ill,2024-02-02 08:00:05,true\n",
		"id,text,time,deleted\n7,ill,2024-01-31 09:30:17,false\n,ill,2024-01-31 09:30:17,false\n7,,,true\n",
	} {
		checkFiles(t, fileCase{name: "posts.csv", content: rows, says: "Found 0 posts"})
	}
	checkFiles(t, fileCase{
		name: "posts.csv", want: []string{"hello"},
		content: "text,time,deleted\nhello,2024-01-31 09:30:17,false\nhello,2024-02-02 08:00:05,true\n",
	})
}

func TestRowsOfOneIDMakeAtMostOnePost(t *testing.T) {
	const head = "id,text,time,timezone,edited_at\n"
	checkFiles(t,
		fileCase{
			name: "posts.csv", says: "2 " + string(archive.Disputed),
			content: head + "7,at seven,2024-01-31 09:30:17,,\n7,at eight,2024-01-31 09:30:17,,\n",
		},
		fileCase{
			name: "posts.csv", want: []string{"at seven"}, says: "1 repeated",
			content: head + "7,at seven,2024-01-31 09:30:17,,\n7,at seven,2024-01-31 09:30,,\n",
		},
		fileCase{
			name: "posts.csv", want: []string{"later"},
			content: head + "7,later,2024-01-31 04:30:17,America/New_York,2024-01-31 11:00\n" +
				"7,earlier,2024-01-31T09:30:17Z,,2024-01-31T12:00:00Z\n",
		})
}

func TestBlueskyNeedsAWordUnlessTheAccountIsShownToBeOpen(t *testing.T) {
	const record = `{"$type":"app.bsky.feed.post","createdAt":"2024-03-01T10:00:00.123Z","text":"hello"}`
	shown := func(labels string) string {
		return `{"uri":"at://did:plc:a/app.bsky.feed.post/1","author":{"did":"did:plc:a","labels":[` + labels + `]},` +
			`"record":` + record + `}`
	}
	hidden, hello := shown(`{"val":"!no-unauthenticated"}`), []string{"hello"}
	checkFiles(t,
		fileCase{name: "posts.jsonl", content: hidden, says: "signed in"},
		fileCase{name: "posts.jsonl", content: record, says: "--was-public"},
		fileCase{name: "posts.jsonl", content: hidden, flags: "--was-public", want: hello},
		fileCase{name: "posts.jsonl", content: shown(""), want: hello})
}

func TestAPostOfTheSameMinuteIsNeitherReplacedNorTakenForACopy(t *testing.T) {
	minute := time.Date(2024, 3, 1, 9, 0, 0, 0, time.UTC)
	other := api.Post{ID: "other", Text: "goal", Time: minute.Add(17 * time.Second)}
	edit := archive.Record{Text: "no goal", Time: minute, Edited: minute.Add(time.Hour)}
	if p := (&survey{isNewest: true}).plan(edit, []api.Post{other}); len(p.older) > 0 {
		t.Errorf("an edit deletes a post that only shares its minute: %+v", p)
	}
	both := &survey{chosen: map[archive.Fingerprint]int{archive.FingerprintOf(other.Text, other.Time): 1}}
	if p := both.plan(archive.Record{Text: "goal", Time: minute}, []api.Post{other}); !p.draft.Time.Equal(minute) {
		t.Errorf("another row of the file passes for this one: %+v", p)
	}
}

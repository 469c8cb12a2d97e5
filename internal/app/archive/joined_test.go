package archive

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestJoinedTablesKeepTheirOwnHeaders(t *testing.T) {
	const first = "\ufefftext,time,public\r\nopen,2021-03-04 10:11,TRUE"
	for _, seam := range []string{"\r\n\ufefftext,time,private", "\r\n\r\n\ufeff\"text\",\"time\",\"private\""} {
		got := summarise(writeFile(t, "joined.csv", first+seam+"\r\nsecret,2021-03-05 10:11,TRUE\r\nbad,never,\r\n"), Options{})
		line := "line " + string(rune('4'+strings.Count(seam, "\n")))
		if len(got) != 3 || !slices.Equal(got[:2], []string{"2021-03-04T10:11:00Z open", "not public"}) || !strings.Contains(got[2], line) {
			t.Errorf("%q gives %q", seam, got)
		}
	}
}

func TestTablesThatWereJoinedWithinALineEndTheRead(t *testing.T) {
	for _, seam := range []string{"text,time,private", "\ufefftext,time,private", "\ufeff\"text\",\"time\",\"private\"", "\"text\",\"time\",\"private\"", "text,time,private,media1", "text,when,private"} {
		got := summarise(writeFile(t, "joined.csv", "text,time,public\nopen,2021-03-04 10:11,TRUE"+seam+"\nsecret,2021-03-05 10:11,TRUE\n"), Options{})
		if len(got) != 1 || !strings.HasPrefix(got[0], "error:") || !strings.Contains(got[0], "line break") {
			t.Errorf("%q gives %q", seam, got)
		}
	}
}

func TestProseWithOneNameOfAColumnIsNoHeader(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "time,text\n2020-02-02 10:00,Eat, sleep, post, repeat\n2020-02-03,next\n"), Options{})
	if len(got) != 2 || !strings.HasPrefix(got[0], "unreadable") {
		t.Errorf("it gives %q", got)
	}
}

func TestAHeaderWithoutATimeIsNeverReadAsARow(t *testing.T) {
	undated := Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)}
	for _, joined := range []string{
		"text,id\nfirst,1\ntext,visibility\nsecret,private\n",
		"text,id\nfirst,1\nid,text\n2,second\n",
		"text,public\nfirst,TRUE\ntext,private\nsecret,TRUE\n",
		"text,public\nfirst,TRUE\ncaption,private\nsecret,TRUE\n",
		"text,id\nfirst,1\ncaption,visibility\nsecret,private\n",
		"text,likes\nfirst,1\ncaption,is_draft\nsecret,1\n",
		"text,time\nfirst,2024-01-01\ntext,private\nsecret,\n",
		"text,time,public\nfirst,2024-01-01,TRUE\ntext,media1,private\nsecret,,TRUE\n",
	} {
		got := summarise(writeFile(t, "joined.csv", joined), undated)
		if len(got) != 2 || !strings.HasPrefix(got[1], "error:") || !strings.Contains(got[1], "another file") {
			t.Errorf("%q gives %q", joined, got)
		}
	}
	if got := summarise(writeFile(t, "typed.csv", "text,type,visibility\nhello,post,public\n"), undated); len(got) != 1 || strings.HasPrefix(got[0], "error:") {
		t.Errorf("a row with a type gives %q", got)
	}
	got := summarise(writeFile(t, "joined.csv", "text,id\npost,1\ntext,id\nsecond,2\n"), undated)
	if len(got) != 2 || !strings.HasSuffix(got[0], " post") || !strings.HasSuffix(got[1], " second") {
		t.Errorf("two files with one header give %q", got)
	}
}

func TestATableOfOneColumnHasOnlyPosts(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text\ntext\nMessage\n"), Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)})
	if len(got) != 2 || !strings.HasSuffix(got[0], " text") || !strings.HasSuffix(got[1], "Z Message") {
		t.Errorf("it gives %q", got)
	}
}

func TestARowWithAnOddTimeIsNoHeader(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text,time,type\ntime,Jan 5th 2024,post\nnext,2024-01-06,post\n"), Options{})
	if len(got) != 2 || !strings.HasSuffix(got[1], " next") {
		t.Errorf("it gives %q", got)
	}
}

func TestAHeaderThatPassesForARowPublishesNoPrivateOne(t *testing.T) {
	options := Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), Ignore: []string{"status"}}
	read := func(rest string) string {
		return strings.Join(summarise(writeFile(t, "joined.csv", "text,status\nfirst,fine\n"+rest), options), "\n")
	}
	for _, rest := range []string{
		"caption,private\nmine,TRUE\n", "caption,hidden\nopen,\nmine,x\n", "caption,public\nopen,1\nmine,\n",
		"caption,published\nmine,no\n", "caption,public\nmine,private\n", "caption,private\nmine,private\n",
		"What a day!,private\ncaption,private\nmine,TRUE\n",
		"Post Caption,private\nmine,checked\n", "caption,published\nmine,draft\n", "caption,deleted\nmine,2024-01-05\n",
	} {
		if got := read(rest); strings.Contains(got, "Z mine") || !strings.Contains(got, errJoinedUndated.Error()) {
			t.Errorf("%q gives %q", rest, got)
		}
	}
	for _, column := range []string{"visibility", "status"} {
		got := summarise(writeFile(t, "a.csv", "text,"+column+"\nWhat a day!,public\ncaption,public\nmine,\n"), options)
		if !strings.Contains(got[len(got)-1], errJoinedUndated.Error()) {
			t.Errorf("a blank under a joined header gives %q", got)
		}
	}
	for _, table := range []string{
		"text,status\nfirst,fine\nsecond,private\nmine,fine\n", "text,visibility\nWhat a day!,public\nmine,\n",
		"text,visibility\nfirst,public\nsecond,private\nmine,public\n", "text,status\nhello,published\nmine,published\n",
	} {
		if got := summarise(writeFile(t, "a.csv", table), options); !strings.HasSuffix(got[len(got)-1], "Z mine") {
			t.Errorf("a value was taken for a name: %q", got)
		}
	}
}

func TestAnAudienceInARowWithoutATimeIsNoHeader(t *testing.T) {
	options := Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), Ignore: []string{"status"}}
	got := summarise(writeFile(t, "a.csv", "text,visibility,status\nsecret,private,\nopen,public,published\n"), options)
	if len(got) != 2 || got[0] != "not public" || !strings.HasSuffix(got[1], "Z open") {
		t.Errorf("it gives %q", got)
	}
}

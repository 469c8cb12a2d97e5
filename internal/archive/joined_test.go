package archive

import (
	"slices"
	"strings"
	"testing"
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

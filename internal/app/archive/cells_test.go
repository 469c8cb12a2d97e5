package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestATimeCountsBesideADateWithAZeroClock(t *testing.T) {
	for date, want := range map[string]string{
		"2024-01-31 00:00:00":       "2024-01-31T09:30:00Z",
		"2024-01-31T00:00:00.000Z":  "2024-01-31T09:30:00Z",
		"31.01.2024 00:00":          "2024-01-31T09:30:00Z",
		"2024-01-31 00:00:00+01:00": "2024-01-31T08:30:00Z",
		"1706659200000":             "2024-01-31T09:30:00Z",
		"2024-01-31 09:30:15":       "2024-01-31T09:30:15Z",
	} {
		if got := summarise(writeFile(t, "a.csv", "text,date,time\nhello,"+date+",09:30:00\n"), Options{}); !slices.Equal(got, []string{want + " hello"}) {
			t.Errorf("%s gives %q", date, got)
		}
	}
}

func TestATimeMayNameTheZoneThatItsDateNames(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text,date,time\nhello,2024-01-31T00:00:00Z,09:30:00Z\n"), Options{})
	if !slices.Equal(got, []string{"2024-01-31T09:30:00Z hello"}) {
		t.Errorf("it gives %q", got)
	}
}

func TestContentWithoutMarkupStaysAsItIs(t *testing.T) {
	for content, want := range map[string]string{
		"if a<b then swap them":         "if a<b then swap them",
		"write to <ana@example.org> ok": "write to <ana@example.org> ok",
		"<p>if a&lt;b</p>":              "if a<b",
		"one<br/>two":                   "one\ntwo",
		"salt &amp; pepper":             "salt & pepper",
	} {
		got := summarise(writeFile(t, "a.csv", "content,spoiler_text,time\n"+content+",,2024-01-31\n"), Options{})
		if !slices.Equal(got, []string{"2024-01-31T00:00:00Z " + want}) {
			t.Errorf("%s gives %q", content, got)
		}
	}
}

func TestFlagsAsPostgreSQLWritesThem(t *testing.T) {
	const table = "text,time,is_retweet,cw,private\nmine,2024-01-01,f,f,f\nshared,2024-01-02,t,f,f\nsecret,2024-01-03,f,f,t\n"
	want := []string{"2024-01-01T00:00:00Z mine", string(Repost), string(NotPublic)}
	if got := summarise(writeFile(t, "dump.csv", table), Options{}); !slices.Equal(got, want) {
		t.Errorf("it gives %q", got)
	}
}

// strayQuotePublishes reports whether a private row between two stray quotes becomes part of a post.
func strayQuotePublishes(t *testing.T, yes, no string) bool {
	table := fmt.Sprintf("text,private\n\"she said,%s\nmy diary,%s\nthe end\",%[1]s\n", no, yes)
	got := summarise(writeFile(t, "a.csv", table), Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)})
	return strings.Contains(strings.Join(got, " "), "diary")
}

func TestAStrayQuoteSwallowsNoRowWithAFlagOfOneLetter(t *testing.T) {
	if strayQuotePublishes(t, "t", "f") || strayQuotePublishes(t, "y", "n") {
		t.Error("a private row is published")
	}
}

func TestAStrayQuoteSwallowsNoRowWithAFlagOfOneDigit(t *testing.T) {
	if strayQuotePublishes(t, "1", "0") || strayQuotePublishes(t, "1", "") || strayQuotePublishes(t, "x", "") {
		t.Error("a private row is published")
	}
	for table, isText := range map[string]bool{
		"private,text\n0,\"she said\n1,my diary\"\n":             false,
		"id,text,dm,likes\n7,\"she said,0,5\n8,my diary\",0,2\n": false,
		"text,private\n\"we were\n1,500 strong\",0\n":            true,
		"text,private\n\"about 1,500\ncame, 0,5 l each\",0\n":    true,
		"id,text\n7,\"we were\n1,500 strong\"\n":                 true,
	} {
		got := summarise(writeFile(t, "a.csv", table), Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)})
		if strings.HasPrefix(got[0], "2024") != isText {
			t.Errorf("%q gives %q", table, got)
		}
	}
}

func TestALetterBetweenCommasIsTextInATableWithoutSuchFlags(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text,time\n\"f(x,y,z)\nis odd\",2024-01-01\n"), Options{})
	if !slices.Equal(got, []string{"2024-01-01T00:00:00Z f(x,y,z)\nis odd"}) {
		t.Errorf("it gives %q", got)
	}
}

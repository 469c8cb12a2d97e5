package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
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

// Prose has such digits between commas too, as in 1,500.
func TestKnownBugAStrayQuoteSwallowsARowWithAFlagOfOneDigit(t *testing.T) {
	knownbug.Always(t, func() error {
		if strayQuotePublishes(t, "1", "0") {
			return errors.New("a private row is published")
		}
		return nil
	})
}

func TestALetterBetweenCommasIsTextInATableWithoutSuchFlags(t *testing.T) {
	got := summarise(writeFile(t, "a.csv", "text,time\n\"f(x,y,z)\nis odd\",2024-01-01\n"), Options{})
	if !slices.Equal(got, []string{"2024-01-01T00:00:00Z f(x,y,z)\nis odd"}) {
		t.Errorf("it gives %q", got)
	}
}

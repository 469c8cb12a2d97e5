package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/long"
)

func writeFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// summarise returns a line for each record, and a last one for the error if there is one.
func summarise(path string, options Options) (lines []string) {
	err := Read(path, options, func(r Record) error {
		switch {
		case r.Problem != nil:
			lines = append(lines, fmt.Sprintf("%s: %s: %v", r.LeftOut, r.Place(), r.Problem))
		case r.LeftOut != "":
			lines = append(lines, string(r.LeftOut))
		default:
			lines = append(lines, r.Time.Format(time.RFC3339)+" "+r.Text)
		}
		return nil
	})
	if err != nil {
		lines = append(lines, "error: "+err.Error())
	}
	return lines
}

const (
	cleanCSV = `text,time,visibility
"Café, ""open""
again",2021-03-04T10:11:12Z,public
secret,2021-03-05T00:00:00Z,direct
last,2021-03-06T00:00:00Z,
`
	cleanLines = `{"text": "Café, \"open\"\nagain", "time": "2021-03-04T10:11:12Z"}
{"text": "secret", "time": "2021-03-05T00:00:00Z", "visibility": "private"}
{"text": "last", "time": "2021-03-06T00:00:00Z", "likes": [1]}
`
)

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want := []string{"2021-03-04T10:11:12Z Café, \"open\"\nagain", "not public", "2021-03-06T00:00:00Z last"}
	separated := func(separator string) string {
		return strings.NewReplacer(", ", ", ", ",", separator).Replace(cleanCSV)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(separated("\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"clean.csv":       cleanCSV,
		"excel.CSV":       "\ufeffsep=;\r\n" + strings.ReplaceAll(separated(";"), "\n", "\r\n") + ";;\r\n",
		"unicode.txt":     utf16,
		"mac.csv":         strings.NewReplacer("\n", "\r", "é", "e\u0301").Replace(cleanCSV),
		"titled.csv":      "[My \"posts\"]\nPost\n\n" + strings.Replace(cleanCSV, "text,time", "Text , Created At", 1) + "  \n",
		"spaced.csv":      separated(", "),
		"two-columns.csv": "n|Public|Date|Time|Message|\n1|yes|4.3.2021|10:11:12|\"Café, \"\"open\"\"\nagain\"|\n2|||| secret\n3|TRUE|2021/3/6||last",
		"clean.jsonl":     cleanLines,
		"joined":          "\ufeff" + strings.ReplaceAll(cleanLines, "}\n", "}\r\n\r\n\ufeff"),
		"array.json":      "[\n" + strings.Replace(cleanLines, "}\n", "},\n", 2) + "]",
		"packed.jsonl.gz": gzipped(t, cleanLines),
	} {
		if got := summarise(writeFile(t, name, content), Options{}); !slices.Equal(got, want) {
			t.Errorf("%s gives %q", name, got)
		}
	}
}

func TestProblemsNameTheLineAndTheCause(t *testing.T) {
	const header, good = "text,time\n", `{"text":"a","time":"2020-01-01"}`
	for _, c := range []struct{ name, content, want string }{
		{"a.csv", "", "a.csv is empty"},
		{"a.csv", "hello,2020-01-01\n", "line 1: expected JSON, or a row of column names"},
		{"a.csv", "text,time,Text\n", `line 1: two fields are named "text"`},
		{"a.csv", "Title\n" + header + "\n\"a\nb\",2020-01-01\none, two,2020-01-01\n", "line 6: the header names 2 columns and this row has 3"},
		{"a.csv", "text,time,visibility\na,2020-01-01\n", "line 2: the header names 3 columns and this row has 2"},
		{"a.csv", header + "say \"hi\",2020-01-01\n", "line 2: a quote is out of place"},
		{"a.csv", header + "\"open,2020-01-01\nb,2020-01-01\n", "line 2: a quote is out of place or never closed"},
		{"a.csv", header + "\"" + strings.Repeat("a\n", maxRecordBytes), "line 2: one record runs on"},
		{"a.csv", header + "caf\xe9,2020-01-01\n", "line 2: the text is not UTF-8"},
		{"a.csv", header + "a,01/02/2020\n", "line 2: cannot tell the day from the month"},
		{"a.csv", header + "a,\n", "line 2: the post has no time"},
		{"a.csv", header + strings.Repeat("a", 501) + ",2020-01-01\n", "line 2: the post has 501 characters"},
		{"a.csv", "text,time,privacy\na,2020-01-01,privat\n", `line 2: cannot tell from privacy "privat"`},
		{"a.jsonl", good + "\n\n" + good + ",\n", "line 3: not valid JSON"},
		{"a.jsonl", good + "\n\"a\"\n", "line 2: a post is an object"},
		{"a.jsonl", `{"txt":"a"}`, `line 1: no field is named "text", only "txt"`},
		{"a.jsonl", `{"text":{"en":"a"}}`, `line 1: "text" is not a string`},
		{"a.jsonl", "{\"text\":\"\xe9\"}", "line 1: the text is not UTF-8"},
		{"a.jsonl", good + "\n{" + strings.Repeat(" ", 2*maxRecordBytes), "line 2: one record runs on"},
		{"a.json", "[\n" + good + ",\n\n{\n\"text\": \"b\"\n}]", "line 4: the post has no time"},
		{"a.json", "[\n" + good + ",\n{\"text\"", "line 2: the file ends too early"},
		{"a.json", "[\n" + good + "\n]\n[]", "line 3: the file goes on after the end"},
	} {
		got := summarise(writeFile(t, c.name, c.content), Options{})
		if len(got) == 0 || !strings.Contains(got[len(got)-1], c.want) {
			t.Errorf("%.60q gives %.200q, want %q", c.content, got, c.want)
		}
	}
}

func TestParseTime(t *testing.T) {
	zone := time.FixedZone("", 3600)
	for value, want := range map[string]string{
		"2020-02-01T10:00:00.25+05:30":   "2020-02-01T04:30:00.25Z",
		"2020-02-01 10:00:00 +0100":      "2020-02-01T09:00:00Z",
		"2020-02-01t10:00z":              "2020-02-01T10:00:00Z",
		"2020-02-01 10:00:00 UTC":        "2020-02-01T10:00:00Z",
		"2020-02-01 10:00":               "2020-02-01T09:00:00Z",
		"Sat Feb 01 10:00:00 +0000 2020": "2020-02-01T10:00:00Z",
		"Sat, 01 Feb 2020 10:00:00 GMT":  "2020-02-01T10:00:00Z",
		"February 1, 2020":               "2020-01-31T23:00:00Z",
		"2/1/2020, 3:04 pm":              "2020-02-01T14:04:00Z",
		"1580551200":                     "2020-02-01T10:00:00Z",
		"1580551200.5":                   "2020-02-01T10:00:00.5Z",
		"1580551200250":                  "2020-02-01T10:00:00.25Z",
		"2020-02-01 10:00:00 CST":        "",
		"31/1/2020":                      "",
		"202001310930":                   "2020-01-31T08:30:00Z",
		"20200131093005":                 "2020-01-31T08:30:05Z",
		"20200131T093005Z":               "2020-01-31T09:30:05Z",
		"20200131":                       "2020-01-30T23:00:00Z",
		"2020013109":                     "",
		"200131093005":                   "",
		"310120200930":                   "",
		"43862":                          "",
		"2999-01-01":                     "",
		"1969-01-01":                     "",
	} {
		got, err := parseTime(value, zone, MonthFirst)
		if (err == nil) != (want != "") || err == nil && got.UTC().Format(time.RFC3339Nano) != want {
			t.Errorf("%q gives %v, %v; want %q", value, got, err, want)
		}
	}
}

func TestUndatedPostsKeepTheirTimesWhenTheFileIsEdited(t *testing.T) {
	options := Options{Undated: time.Date(2020, 5, 6, 0, 0, 0, 0, time.UTC)}
	before := summarise(writeFile(t, "a.csv", "text\none\ntwo\n"), options)
	after := summarise(writeFile(t, "a.csv", "text\nnew\none\ntwo\n"), options)
	if !slices.Equal(before, after[1:]) {
		t.Errorf("%q became %q", before, after)
	}
	first, _, _ := strings.Cut(before[0], " ")
	if !strings.HasPrefix(first, "2020-05-06T") || strings.HasPrefix(before[1], first) {
		t.Errorf("the posts are not spread over the day: %q", before)
	}
}

// endless repeats a record for ever, and counts the bytes that are taken.
type endless struct {
	record string
	taken  int
}

func (e *endless) Read(p []byte) (int, error) {
	n := copy(p, e.record[e.taken%len(e.record):])
	e.taken += n
	return n, nil
}

func TestEveryFormatStreams(t *testing.T) {
	long.Test(t)
	const records = 20000
	enough := errors.New("enough")
	for start, record := range map[string]string{
		"":                            `{"text":"a","time":"2020-01-01T00:00:00Z"}` + "\n",
		"text,time\n":                 strings.Repeat("a", 100) + ",2020-01-01T00:00:00Z\n",
		`{"orderedItems":[`:           toot("a", everyone, "") + ",",
		"window.YTD.tweets.part0 = [": tweetJSON("1", "a", 2020, "") + ",",
	} {
		source, seen := &endless{record: record}, 0
		r := testReader(t, func(r Record) error {
			if seen++; seen == records {
				return enough
			}
			return r.Problem
		})
		if err := r.readFile("posts", io.MultiReader(strings.NewReader(start), source)); !errors.Is(err, enough) {
			t.Fatal(err)
		}
		if ahead := source.taken - records*len(record); ahead > 2*headBytes {
			t.Errorf("after %q the reader was %d bytes ahead of its posts", start, ahead)
		}
	}
}

func testReader(t testing.TB, yield func(Record) error) *reader {
	return &reader{Options: Options{Zone: time.UTC}, yield: yield, archive: folder(os.DirFS(t.TempDir()), 1)}
}

func FuzzReadFile(f *testing.F) {
	for _, seed := range []string{cleanCSV, cleanLines, outbox, tweets, "[" + toot("a", everyone, "") + "]"} {
		f.Add(seed)
	}
	template := testReader(f, nil)
	f.Fuzz(func(t *testing.T, content string) {
		r := *template
		r.yield = func(record Record) error {
			if record.Line < 1 || record.Line > 1+len(content) {
				t.Errorf("no such line: %+v", record)
			}
			if record.LeftOut == "" && (text.CheckPost(record.Text) != nil || record.Time.Unix() <= 0) {
				t.Errorf("cannot be published: %+v", record)
			}
			return nil
		}
		if err := r.readFile("posts", strings.NewReader(content)); err != nil && !strings.HasPrefix(err.Error(), "posts") {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}

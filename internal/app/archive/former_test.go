package archive

import (
	"slices"
	"testing"
	"time"
)

// The versions are those that the two releases print with --dry-run.
func TestEarlierReadingsAreRemembered(t *testing.T) {
	const at = "2024-01-31T09:30:00Z "
	for content, want := range map[string][]string{
		"text,time\na,2024-01-31 09:30":                                                                     nil,
		"text,time,cw\na,2024-01-31 09:30,FALSE":                                                            {at + "CW: FALSE\n\na"},
		"text,time,spoiler_text,cw\na,2024-01-31 09:30,,death":                                              {at + "a"},
		"text,created_at,time\na,2024-01-31,09:30":                                                          {"2024-01-31T00:00:00Z a"},
		"text,time,timezone\na,2024-01-31 09:30,Europe/Berlin":                                              {at + "a"},
		"text,time\na,202401310930":                                                                         {"1976-05-31T14:35:10.93Z a"},
		"text,cw\na,food":                                                                                   {"2024-02-01T13:23:54.844962Z a"},
		"tweet_id,text,time\n1,a &amp; b,2024-01-31 09:30":                                                  {at + "a &amp; b"},
		"content,time\n<p>a<blockquote>b</blockquote></p>,2024-01-31 09:30":                                 {at + "<p>a<blockquote>b</blockquote></p>", at + "ab"},
		`{"pubkey":"ab","kind":1,"created_at":1706693400,"content":"a","tags":[["content-warning"]]}`:       {at + "a"},
		`{"type":"Create","to":"Public","published":"2024-01-31 09:30","object":{"content":"a<hr>b"}}`:      {at + "ab"},
		`{"$type":"app.bsky.feed.post","text":"a","createdAt":1706693400,"embed":{"external":{"uri":"x"}}}`: {at + "a"},
	} {
		var got []string
		err := Read(writeFile(t, "posts", content), Options{Undated: time.Date(2024, 2, 1, 0, 0, 0, 0, time.UTC)}, func(r Record) error {
			for _, v := range r.Former {
				got = append(got, v.Time.Format(time.RFC3339Nano)+" "+v.Text)
			}
			return r.Problem
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: %q, %v", content, got, err)
		}
	}
}

func TestOddEarlierReadingsAreRememberedToo(t *testing.T) {
	day := time.Date(2024, 2, 1, 0, 0, 0, 0, time.UTC)
	at, undated := time.Unix(1706693400, 0).UTC(), time.Date(2024, 2, 1, 13, 23, 54, 844962000, time.UTC)
	for content, want := range map[string]Version{
		"text,content,cw,time\n,a,food,1706693400":                 {"CW: food", at},
		"text,body,cw,time\n,a,food,1706693400":                    {"CW: food", at},
		`{"id_str":"1","full_text":"a","time":1706693400}`:         {"a", undated},
		`{"tweet":{"text":"a","date":1706693400}}`:                 {"a", undated},
		"pubkey,kind,created_at,content\nab,1,1706693400,<p>a</p>": {"a", at},
	} {
		var got []Version
		err := Read(writeFile(t, "posts", content), Options{Undated: day}, func(r Record) error {
			got = append(slices.Clone(r.Former), Version{r.Text, r.Time})
			return r.Problem
		})
		if err != nil || !slices.Contains(got, want) {
			t.Errorf("%q: %v, %v", content, got, err)
		}
	}
}

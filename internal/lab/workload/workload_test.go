package workload

import (
	"bytes"
	"compress/gzip"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/lab/check/match"
)

var epoch = time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)

func build(t *testing.T, cfg Config) *Workload {
	t.Helper()
	cfg.Epoch = epoch
	w, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func count[T any](items []T, is func(T) bool) (n float64) {
	for _, item := range items {
		if is(item) {
			n++
		}
	}
	return n
}

// near allows four standard deviations of a random count.
func near(t *testing.T, name string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 4*math.Sqrt(want) {
		t.Errorf("%s: %.0f, want about %.0f", name, got, want)
	}
}

func TestTheStormsMix(t *testing.T) {
	const half = 500 * time.Second
	w := build(t, Config{Seed: 1, Peers: 100, Load: 10, Duration: 2 * half, PostsPerPeer: 50, Events: []Event{StormEvent(half, 2*half)}})
	requests, tag := slices.Collect(w.Requests(0, 1)), w.Events()[0].Tag
	const searches, posts = 75_000, 12_500
	check := func(name string, want float64, is func(Request) bool) { near(t, name, count(requests, is), want) }

	check("searches", searches, func(r Request) bool { return r.Kind == Search || r.Kind == People })
	check("people", 0.1*searches, func(r Request) bool { return r.Kind == People })
	check("paging on", 0.05*searches, func(r Request) bool { return r.PageOn })
	check("posts", posts, func(r Request) bool { return r.Kind == Publish })
	check("deletes", 0.05*posts, func(r Request) bool { return r.DeleteAfter > 0 && r.Due+r.DeleteAfter <= 2*half })
	check("hot tag", 0.3*searches/2, func(r Request) bool { return r.Query == tag })
	check("hot tag plus word", 0.1*searches/2, func(r Request) bool { return strings.HasPrefix(r.Query, tag+" ") })
	check("hot posts", 0.3*posts/2, func(r Request) bool { return strings.HasSuffix(r.Text, " "+tag) })
	check("warning of the event", 0, func(r Request) bool { return r.Due < half && strings.Contains(r.Query+r.Text, tag) })
	for i, share := range []float64{0.55, 0.28, 0.12, 0.05} {
		check("queries by length", share*0.9*searches/2, func(r Request) bool {
			return r.Kind == Search && r.Due < half && len(strings.Fields(r.Query)) == i+1
		})
	}
	if !slices.IsSortedFunc(requests, func(a, b Request) int { return int(a.Due - b.Due) }) {
		t.Error("requests are out of order")
	}
}

func TestQueriesAreSkewedAndMostlyFindAPost(t *testing.T) {
	w := build(t, Config{Peers: 1, PostsPerPeer: 2000})
	v, queries := w.vocabulary, w.AuditQueries(20_000, 0)
	for _, rank := range []int{1, 10} {
		first := func(q string) bool { return strings.Fields(q)[0] == v.words[v.ranked[rank-1]] }
		near(t, "first words", count(queries, first), 20_000/float64(rank)/v.zipf[len(v.zipf)-1])
	}
	if share := float64(len(v.holders[v.ranked[0]])) / 2000; share < 0.14 || share > 0.22 {
		t.Errorf("the commonest word is in %.2f of posts, want about 0.18", share)
	}
	pairs := slices.DeleteFunc(queries, func(q string) bool { return len(strings.Fields(q)) != 2 })
	together := count(pairs, func(q string) bool {
		a, b, _ := strings.Cut(q, " ")
		return slices.ContainsFunc(v.holders[slices.Index(v.words, a)], func(text int32) bool {
			return slices.ContainsFunc(v.texts[text], func(word int32) bool { return v.words[word] == b })
		})
	}) / float64(len(pairs))
	if together < 0.88 || together > 0.96 {
		t.Errorf("%.2f of pairs share a post, want a little over 0.9", together)
	}
}

func TestMachinesShareAbsoluteAndDoubledRates(t *testing.T) {
	const machines = 3
	event := Event{Tag: "#quake", From: time.Second, DoubleAt: 2 * time.Second, To: 3 * time.Second, SearchRate: 12_000, PostRate: 1_500}
	w := build(t, Config{Peers: 10, Duration: 4 * time.Second, Events: []Event{event}, Bursts: []Burst{{At: 0, Posts: 70}}})
	var all []Request
	for machine := range machines {
		for r := range w.Requests(machine, machines) {
			if all = append(all, r); r.Kind == Publish && r.Author%machines != machine {
				t.Fatalf("machine %d writes for author %d", machine, r.Author)
			}
		}
	}
	for second, want := range []float64{0, 13_500, 27_000, 0} {
		near(t, "hot requests", count(all, func(r Request) bool {
			return int(r.Due.Seconds()) == second && strings.Contains(r.Query+r.Text, "#quake")
		}), want)
	}
	if n := count(all, func(r Request) bool { return r.Author == w.Authors() }); n != 70 {
		t.Errorf("the burst had %.0f posts", n)
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	sample := func(seed uint64) []any {
		w := build(t, Config{Seed: seed, Peers: 20, Load: 5, Duration: time.Minute, PostsPerPeer: 5, Events: UntidyEvents(time.Minute)})
		return []any{slices.Collect(w.Requests(1, 2)), w.Past.Post(17), w.Author(3), w.Events(), w.AuditQueries(5, 0)}
	}
	first, again, other := sample(1), sample(1), sample(2)
	for i := range first {
		if !reflect.DeepEqual(first[i], again[i]) || reflect.DeepEqual(first[i], other[i]) {
			t.Errorf("part %d does not follow the seed", i)
		}
	}
}

func TestPastPostsAndLongLists(t *testing.T) {
	long := strings.Repeat("@user ", 80) + "end"
	corpus := &Corpus{texts: []string{"hello @user", long}}
	w := build(t, Config{Peers: 2, PostsPerPeer: 10, Corpus: corpus, LongLists: []LongList{{"left", 20_000}, {"right", 100}}})
	var texts []string
	for i := range w.Past.Posts {
		p := w.Past.Post(i)
		if age := epoch.Sub(p.Time); age <= 0 || age > year || p.Author >= w.Authors() ||
			strings.Contains(p.Text, "@user") || utf8.RuneCountInString(p.Text) > maxPostChars {
			t.Fatalf("post %d is %+v", i, p)
		}
		texts = append(texts, p.Text)
	}
	both := count(texts, func(s string) bool { return strings.HasPrefix(s, "left ") && strings.HasSuffix(s, " right") })
	if left := count(texts, func(s string) bool { return strings.HasPrefix(s, "left ") }); left != 20_000 || both == 0 || both > 20 {
		t.Errorf("the long list has %.0f posts, %.0f of them with both words", left, both)
	}
}

func TestFindQuery(t *testing.T) {
	at := epoch.Add(1234 * time.Microsecond)
	query, _ := FindQuery("Café, later!", at)
	q, err := match.Parse(query)
	if err != nil || q.Match("Café, later!") != match.Yes || !q.Admits("", at) || q.Admits("", at.Add(time.Millisecond)) {
		t.Errorf("%q does not find just its post (%v)", query, err)
	}
	if query, ok := FindQuery("?!", at); ok {
		t.Errorf("a post without words got %q", query)
	}
}

func TestBadConfigs(t *testing.T) {
	for name, cfg := range map[string]Config{
		"no peers":       {},
		"NaN load":       {Peers: 1, Load: math.NaN()},
		"tag without #":  {Peers: 1, Events: []Event{{Tag: "quake", To: 1}}},
		"backward event": {Peers: 1, Events: []Event{{From: 2, To: 1}}},
		"two-word list":  {Peers: 1, LongLists: []LongList{{"a b", 1}}},
		"no words":       {Peers: 1, Corpus: &Corpus{texts: []string{"?!"}}},
	} {
		if _, err := New(cfg); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func zipped(s string) string {
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	_, _ = z.Write([]byte(s)) // a buffer cannot fail
	z.Close()
	return b.String()
}

func TestReadCorpus(t *testing.T) {
	const good = "\ufeff{\"text\": \"one\", \"lang\": \"en\"}\r\n\r\n{\"text\": \"two\"}"
	for _, file := range []string{good, zipped(good)} {
		if c, err := ReadCorpus(strings.NewReader(file)); err != nil || !slices.Equal(c.texts, []string{"one", "two"}) {
			t.Errorf("got %v, %v", c, err)
		}
	}
	for _, bad := range []string{"{", `{"body": "x"}`, `{"text": 5}`, `{"text": " "}`, "{\"text\": \"\xff\"}",
		`{"text": "` + strings.Repeat("é", 501) + `"}`, strings.Repeat("x", maxLineBytes+1)} {
		if _, err := ReadCorpus(strings.NewReader(good + "\n" + bad + "\n")); err == nil || !strings.HasPrefix(err.Error(), "line 4: ") {
			t.Errorf("%.20q: got %v, want an error on line 4", bad, err)
		}
	}
	for _, file := range []string{"", zipped(good)[:40]} {
		if _, err := ReadCorpus(strings.NewReader(file)); err == nil {
			t.Errorf("%q: no error", file)
		}
	}
}

func FuzzReadCorpus(f *testing.F) {
	f.Add(`{"text": "one"}`)
	f.Add(zipped(`{"text": "one"}`))
	f.Fuzz(func(t *testing.T, file string) {
		c, err := ReadCorpus(strings.NewReader(file))
		if err == nil && slices.ContainsFunc(c.texts, func(s string) bool { return s == "" || !utf8.ValidString(s) }) {
			t.Errorf("accepted %q", c.texts)
		}
	})
}

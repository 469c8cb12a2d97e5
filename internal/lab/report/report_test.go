package report

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

const ms = time.Millisecond

// goodRun is 100 s in which every target is measured and met.
func goodRun() *history.Record {
	epoch, five := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC), []string{"a", "b", "c", "d", "e"}
	r := &history.Record{Run: history.Run{Scenario: "calm", Peers: 20, Load: 1, Epoch: epoch, Duration: 100 * time.Second}}
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	post := &history.Post{ID: "p", Author: hex.EncodeToString(secret[32:]), Time: epoch.Add(-time.Hour), Text: "rain <b>"}
	post.Signed = []byte(post.Text)
	post.Signature = ed25519.Sign(secret, post.Signed)
	r.Others = []history.Record{{Publishes: []history.Publish{{
		Op: history.Op{Start: -time.Hour, End: -time.Hour}, Author: post.Author, Text: post.Text,
		Receipt: history.Receipt{ID: post.ID, Time: post.Time, State: history.Saved},
	}}}}
	r.Add(
		history.Member{Peer: 1, ClientOnly: true},
		history.Event{Tag: "#quake", From: 40 * time.Second, Doubled: 60 * time.Second, To: 80 * time.Second, Read: true},
		history.Phase{Name: history.Idle, From: -20 * time.Second},
		history.Phase{Name: history.Steady, To: 50 * time.Second},
		history.Phase{Name: history.Churn, From: 50 * time.Second, To: 100 * time.Second},
		history.Fault{Kind: "leave", At: 55 * time.Second},
		history.Loss{At: 55 * time.Second, Bytes: 100_000, Took: 20 * time.Second, Restored: true},
		history.Process{DirtyBytes: 9e6, CPU: 300 * ms, Span: 100 * time.Second},
		history.Publish{Op: history.Op{End: 300 * ms}, Text: "x", Receipt: history.Receipt{
			ID: "x", State: history.Saved, Shards: []history.Placement{{Term: "x", Replicas: five, Acked: five}},
		}},
	)
	for i := range 1000 {
		due := time.Duration(i) * 100 * ms
		r.Add(history.Search{
			Op: history.Op{Due: due, Start: due, End: due + time.Duration(100+i%100)*ms}, Query: "rain",
			Answer: history.Answer[history.Post]{
				Results: []*history.Post{post}, Shards: []history.Shard{{Term: "rain", State: history.Responded, Responders: five}},
			},
		})
	}
	stores := history.Stores{}
	for peer := range 20 {
		stores.Peers = append(stores.Peers, history.Store{Peer: peer, Bytes: 1e6})
	}
	r.Add(stores)
	for at := -19 * time.Second; at <= r.Run.Duration; at += time.Second {
		storing := history.Upload{Membership: 500}
		if at > 0 {
			storing.Search, storing.Repair, storing.Peak = 2000, 2000, 45_000
		}
		r.Add(
			history.Uploads{At: at, Span: time.Second, Peers: []history.Upload{storing, {Peer: 1, Membership: 100}}},
			history.Copies{At: at, Ranges: [6]int{4: 1, 5: 19}},
			history.Gauge{At: at, Name: history.MachineLoad, Value: 0.3},
		)
	}
	return r
}

func withhold(r *history.Record, searches int, flagged bool) {
	for i := range searches {
		a := &r.Searches[i].Answer
		if a.Results = nil; flagged {
			a.Partial, a.Shards[0].State = true, history.Missing
		}
	}
}

func slow(searches []history.Search, by time.Duration) {
	for i := range searches {
		searches[i].Due -= by
	}
}

// surge adds bytes to each of n seconds of the first peer, from a second on.
func surge(r *history.Record, from, n int, bytes uint32) {
	for i := range n {
		sent := &r.Uploads[20+from+i].Peers[0]
		sent.Search += bytes
		sent.Peak += int64(min(i+1, 10)) * int64(bytes)
	}
}

func TestTargets(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(*history.Record)
		missed []string
	}{
		"all met":        {func(*history.Record) {}, nil},
		"1% slow":        {func(r *history.Record) { slow(r.Searches[100:110], time.Second) }, nil},
		"over 1% slow":   {func(r *history.Record) { slow(r.Searches[100:111], time.Second) }, []string{"one word: p99"}},
		"sent late":      {func(r *history.Record) { slow(r.Searches[100:101], 2*time.Second) }, []string{"slowest answer"}},
		"slow at onset":  {func(r *history.Record) { slow(r.Searches[450:452], time.Second) }, []string{"first 10 s: p99"}},
		"slow in churn":  {func(r *history.Record) { slow(r.Searches[600:700], 50*ms) }, []string{"with churn"}},
		"delays doubled": {func(r *history.Record) { slow(r.Searches, 500*ms); r.Run.DelaysDoubled = true }, nil},
		"0.1% lacking":   {func(r *history.Record) { withhold(r, 1, true) }, nil},
		"lacking is infinitely slow": {
			func(r *history.Record) { withhold(r, 11, true) }, []string{"one word: p99", "lack a due post", "flagged partial", "with churn"},
		},
		"silent gap":         {func(r *history.Record) { withhold(r, 1, false) }, []string{"do not say so"}},
		"never saved":        {func(r *history.Record) { r.Publishes[0].Receipt.State = history.Pending }, []string{"p50", "p95", "p99.9"}},
		"short surge":        {func(r *history.Record) { surge(r, 5, 2, 600_000) }, nil},
		"long surge":         {func(r *history.Record) { surge(r, 5, 10, 125_000) }, []string{"busiest"}},
		"surge when doubled": {func(r *history.Record) { surge(r, 65, 10, 125_000) }, []string{"busiest", "has doubled"}},
		"hostile flood":      {func(r *history.Record) { surge(r, 5, 10, 1e6); r.Add(history.Member{Hostile: "flood"}) }, nil},
		"full store":         {func(r *history.Record) { r.Stores[0].Peers[0].Bytes = 20e6 }, []string{"fullest"}},
		"never repaired":     {func(r *history.Record) { r.Losses[0].Restored, r.Losses[0].Took = false, time.Minute }, []string{"5 copies"}},
		"repair storm":       {func(r *history.Record) { r.Losses[0].Bytes = 30_000 }, []string{"bytes of repair"}},
		"repair with naps":   {func(r *history.Record) { r.Losses[0].Bytes, r.Run.Naps = 30_000, true }, nil},
		"busy when idle": {
			func(r *history.Record) { surge(r, -9, 1, 20_000); r.Uploads[3].Peers[1].Membership = 1000 }, []string{"storing peer", "client-only"},
		},
		"heavy process": {func(r *history.Record) { r.Processes[0].DirtyBytes, r.Processes[0].CPU = 13e6, 500*ms }, []string{"memory", "CPU"}},
	} {
		t.Run(name, func(t *testing.T) {
			record := goodRun()
			c.spoil(record)
			r := New(record)
			missed := slices.DeleteFunc(slices.Clone(r.Targets), func(t Target) bool { return t.Met })
			if !slices.EqualFunc(missed, c.missed, func(t Target, name string) bool { return strings.Contains(t.Name, name) }) {
				t.Errorf("missed %+v, want %q", missed, c.missed)
			}
			if r.Passed(true) != (c.missed == nil) || r.Passed(false) == (name == "silent gap") {
				t.Errorf("passed %v, and strictly %v: %s", r.Passed(false), r.Passed(true), r.Summary())
			}
		})
	}
}

func output(t *testing.T, write func(io.Writer) error) string {
	t.Helper()
	var b strings.Builder
	if err := write(&b); err != nil {
		t.Fatal(err)
	}
	return b.String()
}

func TestEveryFormTellsOfAFailure(t *testing.T) {
	record := goodRun()
	record.Run.Virtual = true
	withhold(record, 20, false)
	r := New(record)

	text := output(t, r.WriteText)
	if want := "FAILED (silent gap: 20)"; !strings.HasSuffix(text, "\n"+r.Summary()+"\n") || !strings.Contains(r.Summary(), want) ||
		!strings.HasSuffix(r.Summary(), "p99 infinite in virtual time") {
		t.Errorf("the text does not end in a summary with %q:\n%s", want, text)
	}
	var decoded struct {
		Kept  *bool `json:"promises_kept"`
		Waits []map[string]any
	}
	if err := json.Unmarshal([]byte(output(t, r.WriteJSON)), &decoded); err != nil || *decoded.Kept || decoded.Waits[0]["p99_ms"] != "inf" {
		t.Errorf("the JSON is %+v, %v", decoded, err)
	}
	page := output(t, r.WriteHTML)
	if !strings.Contains(page, "rain &lt;b&gt;") || strings.Contains(page, "NaN") || strings.Count(page, "<svg") != 11 {
		t.Errorf("the page lacks the escaped post or some of its %d plots", strings.Count(page, "<svg"))
	}
}

func TestAnEmptyRunFails(t *testing.T) {
	r := New(&history.Record{})
	for _, write := range []func(io.Writer) error{r.WriteText, r.WriteJSON, r.WriteHTML} {
		if got := output(t, write); r.Passed(false) || !strings.Contains(got, "nothing checked") {
			t.Errorf("passed %v:\n%s", r.Passed(false), got)
		}
	}
}

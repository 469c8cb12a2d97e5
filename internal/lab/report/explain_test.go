package report

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func mustExplain(t *testing.T, record *history.Record, wants ...string) {
	t.Helper()
	mustWrite(t, New(record).WriteExplanation, wants...)
}

func mustWrite(t *testing.T, write func(io.Writer) error, wants ...string) {
	t.Helper()
	var text strings.Builder
	if err := write(&text); err != nil {
		t.Fatal(err)
	}
	for _, want := range wants {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Fatalf("no %q in\n%s", want, &text)
		}
	}
}

func TestARunExplainsItsSlowRequests(t *testing.T) {
	record, three := goodRun(), []string{"a", "b", "c"}
	record.Searches[75].End += time.Second
	record.Searches[75].Answer.Path = history.PathOf([]history.Call{
		{Method: "lookup", Answered: 2}, {Method: "lookup", From: 1, Answered: 3},
		{Method: "relay", From: 2, Answered: 4, Busy: true}, {Method: "read", From: 4, Answered: 6},
		{Method: "read", From: 6},
	}, time.Second)
	record.Add(history.Publish{Op: history.Op{End: 2 * time.Second}, Text: "y z", Receipt: history.Receipt{
		ID: "y", State: history.Pending,
		Shards:    []history.Placement{{Term: "y", Replicas: three, Acked: three[:2]}, {Term: "z", Acked: three}},
		Obstacles: []history.Obstacle{{At: "home", Term: "y", Cause: "silence"}},
	}})
	for range 2 { // machines
		record.Add(history.Level{Level: 2, Peers: 4, Bytes: 4000, MostBytes: 2000, Calls: []history.Calls{
			{Method: "relay", Made: 10, Answered: 5, Busy: 4, Waited: time.Second},
		}})
	}
	mustExplain(t, record,
		" 7 10 174 ms 1175 ms 1 (10.00%) 0 0 0 8 10 ", "one word, over 10% 1000 ", "up to 10 ms 1000 ",
		"one word, lookups up to 6, trips up to 3, relays, refused 1 ",
		"home: silence 1 infinite", `never saved "y" 1 infinite`,
		"first 5 s, 7 to 15 8 8 kbit/s 16 kbit/s relay 20 (40%, 10%, 200 ms)")
}

func TestAStuckSetIsListedWithItsMembers(t *testing.T) {
	record := goodRun()
	record.Add(history.Ring{10, 20, 30, 40, 50, 60, 70, 80})
	duty := func(second, peer int, reads, writes uint16, state string) {
		at := time.Duration(second) * time.Second
		record.Add(history.Duty{At: at, Peer: peer, Range: peer, Reads: reads, Writes: writes, State: state})
	}
	for peer := range 8 {
		duty(0, peer, 0b11111, 0b11111, "storing")
	}
	// Range 6 has peers 6, 7, 0, 1 and 2. A stall leaves other ranges short too, but not for long.
	duty(3, 6, 0, 0, "asleep")
	duty(4, 0, 0, 0, "gone")
	duty(5, 2, 0b11111, 0b01111, "catching-up")
	duty(8, 7, 0, 0, "stalled")
	duty(18, 7, 0b11111, 0b11111, "storing")
	duty(30, 2, 0b11111, 0b11111, "storing")
	mustExplain(t, record, "Stuck sets: 1 times", "range 6, from 5s to 30s 6: 3 asleep 7: ",
		"2: 0 storing rw, 5 catching-up r, 30 storing rw")
	for second, text := range map[int]string{10: "copying", 20: "no votes", 40: "of another outage"} {
		record.Add(history.Excuse{At: time.Duration(second) * time.Second, Peer: 2, Range: 6, Text: text})
	}
	mustExplain(t, record, "30 storing rw at 20, no votes")
	duty(95, 2, 0, 0, "stalled") // too late to have lasted
	mustExplain(t, record, "Stuck sets: 1 times")
	record.Add(history.Gauge{At: 2 * time.Minute})
	mustExplain(t, record, "range 6, from 1m35s to the end")
}

func TestAViolationIsListedWithItsHoldersAndCalls(t *testing.T) {
	record := goodRun()
	record.Add(history.Ring{10, 20, 30, 40, 50, 60, 70, 80})
	for peer, id := range []string{"a", "b", "c", "d", "e", "f"} {
		record.Add(history.Member{Peer: 10 + peer, ID: id, Hostile: map[string]string{"b": "withhold"}[id]},
			history.Duty{Peer: 10 + peer, Range: peer, Reads: 0xffff, State: "storing"})
	}
	record.Add(history.Duty{At: 48 * time.Second, Peer: 13, Range: 3, State: "stalled"}, history.Search{
		Op: history.Op{Due: 50 * time.Second, Start: 50 * time.Second, End: 51 * time.Second}, Query: "rain",
		Answer: history.Answer[history.Post]{
			Shards: []history.Shard{{Term: "rain", State: history.Responded, Responders: []string{"a", "b", "c"}}},
			Calls:  []history.Call{{Method: "read", To: 11, From: 40 * time.Millisecond, Answered: 90 * time.Millisecond}},
		},
	})
	mustExplain(t, record, `silent gap: search "rain"`, "read of 11 withhold: 40-90",
		`the home of "rain", of which [10 11 12] took part`,
		"11 withhold: 0 storing r", "13: 0 storing r, 48 stalled")
}

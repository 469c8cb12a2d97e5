package report

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestTheLedgersOfMachinesAddUp(t *testing.T) {
	record := goodRun()
	record.Faults = nil
	write := func(calls, bytes int64) history.CostLine {
		return history.CostLine{Purpose: history.ForWrite, Method: "write", Cost: history.Cost{Calls: calls, Packets: 2 * calls, RequestBytes: bytes}}
	}
	// The second machine answers the first one's only search.
	read := history.CostLine{Purpose: history.ForSearch, Method: "read", Cost: history.Cost{ReplyBytes: 9000}}
	record.Add(
		history.Costs{Searches: 1, Writes: 1, PeerTime: time.Second, Lines: []history.CostLine{write(100, 100_000)}},
		history.Costs{Writes: 3, PeerTime: time.Second, Lines: []history.CostLine{write(300, 200_000), read}},
	)
	text := strings.Join(strings.Fields(output(t, New(record).WriteText)), " ")
	for _, want := range []string{
		"a post 100 200 75000 75000 0 - write 100", "bytes a post 75 kB 70 kB MISSED", "packets a post 200 270 met", "bytes a search 9 kB 14 kB met",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in %s", want, text)
		}
	}
}

func TestTheTraceSaysWhereTheRoundTripsWent(t *testing.T) {
	record := goodRun()
	record.Add(history.Fault{Kind: "nap", Peers: []int{4}, Until: time.Minute})
	record.Searches[1].End, record.Searches[1].Answer.Calls = 900*ms, []history.Call{
		{Method: "lookup", To: 4}, {Method: "lookup", To: 5, From: 200 * ms, Answered: 700 * ms, Sends: 2},
		{Method: "read", To: 6, From: 700 * ms, Answered: 800 * ms, Sends: 1},
	}
	const want = "0.100s lookup 0-? (4 nap), 200-700 sent 2 times read 700-800"
	if got := strings.Join(strings.Fields(output(t, New(record).WriteTrace)), " "); !strings.Contains(got, want) {
		t.Errorf("no %q in %s", want, got)
	}
}

package report

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestARunShowsWhereItsTimeWent(t *testing.T) {
	record := goodRun()
	mustWrite(t, New(record).WriteTime, "No search's calls were seen.")
	for i := range record.Searches {
		s := &record.Searches[i]
		calls := []history.Call{{Method: "lookup", Answered: 60 * ms, Trip: 60 * ms}, {Method: "read", From: 60 * ms, To: 7}}
		if s.End = s.Start + 100*ms; i >= 400 && i < 410 { // the event's first second
			s.End += 400 * ms
		} else {
			calls[1].Answered, calls[1].Trip, calls[1].Sending = 100*ms, 30*ms, 10*ms
		}
		s.Answer.Path = history.PathOf(calls, s.End-s.Start)
	}
	record.Add(history.Fault{Kind: history.Stall, At: 39 * time.Second, Until: 45 * time.Second, Peers: []int{7}})
	record.Add(history.Member{})
	for i := range record.Uploads {
		record.Uploads[i].Peers[0].Syncing = 20 * ms
	}
	mustWrite(t, New(record).WriteTime,
		"first route 1000 60 ms", "first page 990 100 ms", "answer, all 1000 100 ms 100 ms 100 ms 500 ms 500 ms",
		"answer, in an event's first 3 s 30 100 ms 500 ms",
		"all, quickest 90% 100.0 60.0 30.0 0.0 0.0 0.0 10.0 0.0 0.0 0.0 0.0 0.0",
		"all, slowest 1% 500.0 60.0 0.0 0.0 0.0 0.0 0.0 0.0 0.0 0.0 440.0 0.0",
		"all, silence 10 (100%) 0 ms 0 stall 100%",
		"members, upload 1 36 kbit/s", "members, uplink busy 1 0.72%", "members, disk busy 1 2%",
		"clients, upload 1 0.8 kbit/s")
}

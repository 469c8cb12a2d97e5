package check

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// backFor says that every peer is back from now on, and lets time pass.
func (s *scene) backFor(d time.Duration) {
	s.Add(history.Phase{Name: history.Whole, From: s.now, To: Never})
	s.now += d
}

// stillPending has bob's posts wait under a rate of 3 a minute, and looks at the last some time after every peer is back.
func (s *scene) stillPending(posts int, after time.Duration) {
	s.Run.Rate = 3
	var last history.Receipt
	for range posts {
		_, last = s.pending("snow")
	}
	s.backFor(after)
	last.State = history.Pending
	s.Add(history.Poll{Op: s.op(), Receipt: last})
}

func (s *scene) deletePending(after time.Duration) {
	s.Add(history.Delete{Op: s.op(), ID: s.rain[0].ID, State: history.Pending})
	s.backFor(after)
	s.Add(history.Delete{Op: s.op(), ID: s.rain[0].ID, State: history.Pending})
}

// outboxAfter has a peer's status count unsaved writes, some time after so many renames were left pending under a rate of 3.
func (s *scene) outboxAfter(renames int, after time.Duration) {
	s.Run.Rate = 3
	for range renames {
		s.Add(history.Update{Op: s.op(), Key: keyOf("eve"), Username: "eve", State: history.Pending})
	}
	s.backFor(after)
	s.Add(history.Fault{At: s.now, Kind: UnsavedWrites, Peers: []int{1}})
}

// respond has so many replicas answer a search, in a network of so many peers.
func (s *scene) respond(replicas, peers int) *history.Answer[history.Post] {
	s.Run.Peers = peers
	answer := &s.search("rain", 20, "").Answer
	answer.Shards[0].Responders = five[:replicas]
	return answer
}

func (s *scene) cutAndHeal() {
	s.now += time.Second
	s.Add(history.Fault{At: s.now, Until: s.now + time.Second, Kind: "cut", Peers: []int{1}})
	s.now += time.Second
	s.backFor(0)
}

var mendingPlants = []plant{
	{"flag within a minute", "", func(s *scene) { s.backFor(59 * time.Second); flag(&s.search("rain", 20, "").Answer) }},
	{"flag after a minute", LingeringFlag, func(s *scene) { s.backFor(time.Minute); flag(&s.search("rain", 20, "").Answer) }},
	{"flag on people after a minute", LingeringFlag, func(s *scene) { s.backFor(time.Minute); flag(&s.people("rob", 20, "").Answer) }},
	{"flag during the next cut", "", func(s *scene) {
		s.backFor(2 * time.Minute)
		s.Phases[0].To = s.now + time.Millisecond
		flag(&s.search("rain", 20, "").Answer)
	}},
	{"pending within a minute", "", func(s *scene) { s.stillPending(3, 59*time.Second) }},
	{"pending after a minute", LingeringWrite, func(s *scene) { s.stillPending(3, time.Minute) }},
	{"pending for its allowance", "", func(s *scene) { s.stillPending(4, 119*time.Second) }},
	{"pending beyond its allowance", LingeringWrite, func(s *scene) { s.stillPending(6, 2*time.Minute) }},
	{"rename pending after a minute", LingeringWrite, func(s *scene) { s.outboxAfter(3, time.Minute) }},
	{"rename pending for its allowance", "", func(s *scene) { s.outboxAfter(4, 119*time.Second) }},
	{"two respond in a small network after a cut", "", func(s *scene) { s.cutAndHeal(); s.respond(2, 19) }},
	{"two respond in a larger one", BadShards, func(s *scene) { s.cutAndHeal(); s.respond(2, 20) }},
	{"two respond in a small one without cuts", BadShards, func(s *scene) { s.respond(2, 19) }},
	{"two respond before the first cut", BadShards, func(s *scene) { s.respond(2, 19); s.cutAndHeal() }},
	{"one responds after a cut", BadShards, func(s *scene) { s.cutAndHeal(); s.respond(1, 19) }},
	{"one responds after a cut, under a flag", "", func(s *scene) { s.cutAndHeal(); s.respond(1, 19).Partial = true }},
	{"none responds after a cut, under a flag", BadShards, func(s *scene) { s.cutAndHeal(); s.respond(0, 19).Partial = true }},
	{"delete pending within a minute", "", func(s *scene) { s.deletePending(59 * time.Second) }},
	{"delete pending after a minute", LingeringWrite, func(s *scene) { s.deletePending(time.Minute) }},
}

func TestMendingIsTimedFromWhenEveryPeerIsBack(t *testing.T) {
	s := newScene()
	if got := Run(&s.Record).Mending; got != nil {
		t.Errorf("a run without faults mended in %+v", got)
	}
	flag(&s.search("rain", 20, "").Answer)
	p, saved := s.pending("snow")
	s.backFor(7 * time.Second)
	flag(&s.search("rain", 20, "").Answer)
	s.now = s.Phases[0].From + 9*time.Second
	s.Add(history.Poll{Op: s.op(), Receipt: saved})
	s.show(p)
	s.search("rain", 20, "")
	if got, want := *Run(&s.Record).Mending, (Mending{Flags: 7 * time.Second, Writes: 9100 * time.Millisecond}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

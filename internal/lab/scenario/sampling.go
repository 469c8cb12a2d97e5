package scenario

import (
	"errors"
	"flag"
)

// FullSize is the number of peers that the network is meant for.
const FullSize = 400_000

// The values of Settings.Part.
const (
	NoPart      = "none"
	CommonWords = "words"
	HotTag      = "tag"
	People      = "people"
	RareWords   = "rare"
)

// Parts are those of the benchmark of the slowest searches, dearest first. Each has the scenario "tail-PART".
var Parts = []string{CommonWords, HotTag, People, RareWords}

// Sampling is the settings of that benchmark.
type Sampling struct {
	Part                string
	FullPeers, FullPast int
	Repeating           bool
	Crowd               float64
}

func (s *Sampling) define(f *flag.FlagSet) {
	f.Var(choice{&s.Part, append([]string{NoPart}, Parts...)}, "part",
		"the searches of a full-size network that the traffic is a sample of: words, tag, people, rare or none")
	f.Var(count{&s.FullPeers}, "full-peers", "the peers of that network")
	f.Var(count{&s.FullPast}, "full-past", "its past posts; long-list is the most that are made for one word")
	f.Var(toggle{&s.Repeating}, "repeating", "they are the corpus over and over, as in the lab's own large runs")
	f.Var(share{&s.Crowd, 1}, "crowd",
		"share of the event's rates that the tag's part has; 0% is the root of peers / full-peers")
}

// IsSample reports whether the run is a part of the benchmark.
func (s *Sampling) IsSample() bool { return s.Part != NoPart }

func (s *Settings) checkSampling() error {
	switch {
	case !s.IsSample():
	case s.FullPeers < s.Peers:
		return errors.New("full-peers must be at least peers")
	case s.Start != PreparedStart:
		return errors.New("a part needs a prepared start")
	case (s.Part == CommonWords || s.Part == HotTag) != (s.Event == AbsoluteEvent):
		return errors.New("the parts words and tag need event=absolute, and the others none")
	case s.Part == People && s.Data == 0:
		return errors.New("profiles are loaded only if data is 1 or more")
	}
	return nil
}

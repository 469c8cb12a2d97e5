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
	CommonWords = "common"
	MiddleWords = "words"
	HotTag      = "tag"
	People      = "people"
	RareWords   = "rare"
	// Deep is the ladder's top rung, which is reported beside the weighted parts.
	Deep = "deep"
)

// Parts are the weighted ones of the benchmark of the slowest searches. Each has the scenario "tail-PART".
var Parts = []string{CommonWords, MiddleWords, HotTag, People, RareWords}

// Sampling is the settings of that benchmark.
type Sampling struct {
	Part                string
	FullPeers, FullPast int
	Repeating           bool
	Crowd, Extras       float64
	FirstRank, LastRank int
}

func (s *Sampling) define(f *flag.FlagSet) {
	f.Var(choice{&s.Part, append([]string{NoPart, Deep}, Parts...)}, "part",
		"the searches of a full-size network that the traffic is a sample of: common, words, tag, people, rare, deep or none")
	f.Var(count{&s.FullPeers}, "full-peers", "the peers of that network")
	f.Var(count{&s.FullPast}, "full-past", "its past posts; long-list is the most that are made for one word")
	f.Var(toggle{&s.Repeating}, "repeating", "they are the corpus over and over, as in the lab's own large runs")
	f.Var(share{&s.Crowd, 1}, "crowd",
		"share of the event's rates that the tag's part has; 0% is the root of peers / full-peers")
	f.Var(share{&s.Extras, 0.9}, "extras",
		"share of peers that send a part's untimed load, and nothing else: clients with ample upload that never nap")
	f.Var(count{&s.FirstRank}, "first-rank", "the commonest word that a part for words stands for; 0 is the part's own")
	f.Var(count{&s.LastRank}, "last-rank", "and the rarest")
}

// IsSample reports whether the run is a part of the benchmark.
func (s *Sampling) IsSample() bool { return s.Part != NoPart }

func (s *Settings) checkSampling() error {
	switch {
	case !s.IsSample():
	case s.Extras > s.NAT:
		return errors.New("extras are behind NAT, so their share cannot be above nat")
	case s.FullPeers < s.Peers:
		return errors.New("full-peers must be at least peers")
	case s.Start != PreparedStart:
		return errors.New("a part needs a prepared start")
	case (s.Part == CommonWords || s.Part == MiddleWords || s.Part == HotTag) != (s.Event == AbsoluteEvent):
		return errors.New("the parts common, words and tag need event=absolute, and the others none")
	case s.Part == People && s.Data == 0:
		return errors.New("profiles are loaded only if data is 1 or more")
	}
	return nil
}

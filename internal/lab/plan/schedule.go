package plan

import (
	"math/rand/v2"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Schedule returns the settings of a seeded fault schedule: a small network in
// virtual time, under load, with one kind of fault, a few, or all of them.
func Schedule(seed uint64) scenario.Settings {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := scenario.Defaults()
	s.Name, s.Seed, s.Mode = "schedule", seed, scenario.Virtual
	s.Peers = 15 + rng.IntN(26)
	s.Links = scenario.StormLinks
	s.For, s.Warmup = 2*time.Minute, 5*time.Second
	s.Load = 60 / float64(s.Peers)
	s.Burst = rng.IntN(4) == 0
	s.Rate = "5/1m"
	s.AuditPosts, s.AuditSearches = 0, 20
	s.LongestPause = logBetween(rng, time.Second, time.Minute)
	s.Beyond, s.Settle = rng.IntN(4) == 0, 5*time.Minute
	if s.Beyond { // a network that has lost most of its peers first waits for them to return
		s.Settle = 30 * time.Minute
	}
	if s.Data = 5; rng.IntN(4) == 0 {
		s.Start, s.Data, s.Import = scenario.JoinStart, 0, 50
	}
	if s.Peers >= 24 && rng.IntN(3) == 0 {
		s.NAT, s.NATMemory = 0.25, simnet.NATMemory // the shortest is the hardest
	}

	names := Kinds()
	switch seed % 3 {
	case 0: // in turn, so that any 60 seeds in a row try each kind alone
		s.Faults, s.FaultGap = []string{names[seed/3%uint64(len(names))]}, 30*time.Second
	case 1:
		rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		s.Faults, s.FaultGap = names[:2+rng.IntN(3)], 15*time.Second
	default:
		s.Faults, s.FaultGap = []string{allKinds}, 10*time.Second
	}
	// Long pauses are rare and get the smallest network, for they cost the most.
	if seed%50 == 0 {
		s.LongestPause = []time.Duration{time.Hour, 5 * time.Minute, 20 * time.Minute}[seed/50%3]
		s.Peers, s.NAT, s.Load = 15, 0, 1
		s.Faults, s.FaultGap = []string{string(Pause)}, s.LongestPause/4
		s.For = s.LongestPause*3/2 + time.Minute
	}
	return s
}

package plan

import (
	"math/rand/v2"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// The seeds after lastSmallSeed have shards of the real size.
const lastSmallSeed = 10_000

// HandoverSchedule returns the settings of a seeded schedule in which a full shard hands ranges
// over and a hot term gets lanes, while faults and hostile peers go for the shards concerned.
func HandoverSchedule(seed uint64) scenario.Settings {
	rng := rand.New(rand.NewPCG(seed, 1))
	s := scenario.Defaults()
	s.Name, s.Seed, s.Mode, s.Links = "handover", seed, scenario.Virtual, scenario.StormLinks
	s.Peers = 16 + rng.IntN(13)
	s.For, s.Settle = time.Minute, 5*time.Minute
	// Virtual time always starts 80 s before the end of an epoch, so this moves that end through the run.
	s.Warmup = Between(rng, 5*time.Second, 5*time.Second+time.Microsecond<<26).Round(time.Millisecond)
	s.Data, s.Rate = 2, "120/1m"
	s.AuditPosts, s.AuditSearches, s.AuditPages = 50, 10, 0
	s.Handovers = []string{scenario.Ranges, scenario.Lanes}
	s.SmallShards = seed <= lastSmallSeed
	limits := shard.LimitsOf(s.SmallShards)
	s.LongLists, s.LongList, s.Comb = 1, limits.Posts-rng.IntN(10), 12

	hot := scenario.Surge{Term: "#surge1", From: Between(rng, 0, 10*time.Second).Round(time.Second), Searches: 8}
	if hot.Posts = 60; !s.SmallShards {
		hot.Posts = 153
	}
	blocked := seed%8 == 0
	if blocked {
		hot.From = 0 // no fault strikes before the lanes, and the move must not be over by then
	}
	hot.To = hot.From + 12*time.Second
	if rng.IntN(3) == 0 {
		hot.Term = "longlist1" // both kinds of hand-over in one shard
	}
	// A replica looks at its shard's size only now and then, so the full one gets enough posts for that.
	fill := scenario.Surge{Term: "longlist1", To: 10 * time.Second, Posts: 20}
	s.Surges = []scenario.Surge{fill, hot, {Term: hot.Term, From: hot.To, To: s.For, Searches: 4, Posts: 4}}
	if rng.IntN(3) == 0 { // a rush that calls for more lanes, beside those that it has
		from := Between(rng, hot.From, hot.To).Round(time.Second)
		rush := scenario.Surge{Term: hot.Term, From: from, To: from + 2*time.Second, Posts: int(6 * limits.LaneRate)}
		s.Surges = append(s.Surges, rush)
	}

	faults := []Kind{KillTwo, KillTwoChanging, KillThree, KillPublisher, KillDeleter, PowerOne, DiskFull, DiskSlow, DiskEmpty, DiskOld, Pause, Rival}
	switch seed % 4 {
	case 0, 1:
		faults = append(faults, PowerAll, Cut, CutOneWay, BadPackets, ClockJump)
	case 2: // those that keep what they are given leave room for faults beside them
		s.HostileReplicas, s.ReplicaBehaviour = 1+rng.IntN(2), []string{"invent", "echo", "shorten", "resurrect"}[rng.IntN(4)]
		faults = []Kind{KillTwo, PowerOne, DiskSlow, Pause, Rival}
	case 3: // two that lose what they acknowledge are all that a set can bear
		s.HostileReplicas, s.ReplicaBehaviour = 2, []string{"invent", "withhold", "withhold", "forge"}[rng.IntN(4)]
		faults = nil
	}
	if s.HostileReplicas > 0 || rng.IntN(4) == 0 {
		s.Peers, s.HostileRelays = 36+rng.IntN(5), 2
		s.Surges = append(s.Surges, scenario.Surge{Term: hot.Term, From: hot.To - 4*time.Second, To: hot.To + 16*time.Second, Searches: 30})
	}
	s.Load = 20 / float64(s.Peers)

	rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	if seed%4 == 1 || s.ReplicaBehaviour == "echo" {
		faults[0] = Rival
	} else if blocked {
		faults[0] = KillChild
	}
	for _, kind := range faults[:min(len(faults), 1+rng.IntN(4))] {
		s.Faults = append(s.Faults, string(kind))
	}
	s.FaultGap, s.LongestPause = 12*time.Second, logBetween(rng, time.Second, 40*time.Second)
	return s
}

// Package scenario holds the settings of a lab run, and reads them from files.
package scenario

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
)

// The values of Settings.Mode.
const (
	Virtual = "virtual"
	Packed  = "packed"
	Process = "process"
)

// The values of Settings.Links.
const (
	PerfectLinks = "perfect"
	StormLinks   = "storm"
	DoubledLinks = "doubled"
)

// The values of Settings.Event.
const (
	NoEvent       = "none"
	StormEvent    = "storm"
	DoublingEvent = "doubling"
	AbsoluteEvent = "absolute"
	UntidyEvents  = "untidy"
)

// The values in Settings.Handovers.
const (
	Ranges = "ranges"
	Lanes  = "lanes"
)

// The values of Settings.Disks and Settings.Start.
const (
	MemoryDisks   = "memory"
	FileDisks     = "files"
	PreparedStart = "prepared"
	JoinStart     = "join"
)

const tickingPeers = 200

// ShortestJump is the least round trip that a jumping link jumps to, and the most at which answers must be whole.
const ShortestJump = 700 * time.Millisecond

// Settings is everything that decides a run. The table in define says what each means.
type Settings struct {
	Name  string
	Seed  uint64
	Peers int
	Load  float64
	For   time.Duration
	Posts string

	Mode, Disks, Start   string
	Tick                 time.Duration
	Cold, Sparse         bool
	FullTables, StandIns bool
	SmallShards          bool
	Shrunken             bool
	Rate                 string
	Work, Upload         int

	Links                                 string
	NAT, Stalls, Sleepers, Churn, Hostile float64
	Event                                 string
	Data                                  int
	NATMemory, KeyTime                    time.Duration
	Nightfall                             bool

	LeadIn               time.Duration
	Idle, Warmup, Steady time.Duration
	Exodus               float64
	LongLists, LongList  int
	Words                int
	Either, Among, Alone float64
	Followed             int
	Import               int
	Burst, Suggestions   bool
	OwnDevices           bool
	AllRequests          bool

	Ladder int
	Pairs  float64
	Sampling

	EventFrom               time.Duration
	Blackout                float64
	BlackoutAt, BlackoutFor time.Duration

	Phones, Sleepless, ThinLinks, JumpingLinks float64
	SlowestTrip                                time.Duration

	Surges                         []Surge
	BareSurges                     bool
	Comb                           int
	Handovers                      []string
	HostileReplicas, HostileRelays int
	ReplicaBehaviour               string

	Faults       []string
	FaultGap     time.Duration
	LongestPause time.Duration
	Beyond       bool
	Cuts         string
	Groups       int

	Settle                                time.Duration
	AuditPosts, AuditSearches, AuditPages int
	Audit, Drill                          bool
}

// Defaults returns the settings that a scenario file starts from: a network in good shape.
func Defaults() Settings {
	return Settings{
		Seed: 1, Load: 1, For: 3 * time.Minute,
		Mode: Packed, Disks: MemoryDisks, Start: PreparedStart, Tick: time.Millisecond, Rate: "30/1m",
		Links: PerfectLinks, NATMemory: 10 * time.Minute, Event: NoEvent, ReplicaBehaviour: "invent",
		Warmup: 10 * time.Second, LongList: 1_000_000, Followed: 300,
		BlackoutAt: 30 * time.Second, SlowestTrip: 1500 * time.Millisecond,
		FaultGap: 20 * time.Second, LongestPause: time.Minute,
		Settle: 2 * time.Minute, AuditPosts: 5000, AuditSearches: 200, AuditPages: 2, Audit: true,
		Suggestions: true, Sampling: Sampling{Part: NoPart, FullPeers: FullSize, FullPast: 150_000_000},
	}
}

// define binds every setting to its name and meaning.
func (s *Settings) define() *flag.FlagSet {
	f := flag.NewFlagSet("settings", flag.ContinueOnError)
	f.Uint64Var(&s.Seed, "seed", s.Seed, "decides the peers, links, faults and traffic")
	f.Var(count{&s.Peers}, "peers", "peers at the start; 0 fits the machine")
	f.Float64Var(&s.Load, "load", s.Load, "multiplies the true rates: 0.075 searches and 0.0125 posts a second a peer")
	f.Var(span{&s.For}, "for", "how long the traffic lasts")
	f.StringVar(&s.Posts, "posts", s.Posts, "JSON lines with a text field, gzipped or not; empty makes up posts")

	f.Var(choice{&s.Mode, []string{Virtual, Packed, Process}}, "mode", "how the peers run: virtual, packed or process")
	f.Var(span{&s.Tick}, "tick", "in virtual time and from 200 peers on, packets are read at multiples of this, so that peers run in parallel; 0s is exact")
	f.Var(choice{&s.Disks, []string{MemoryDisks, FileDisks}}, "disks", "the stores of packed peers: memory or files")
	f.Var(choice{&s.Start, []string{PreparedStart, JoinStart}}, "start", "prepared tables and stores, or the real join protocol: prepared or join")
	f.Var(toggle{&s.Cold}, "cold", "reuse sessions, address proofs and a peer's own table no more often than among 400,000 peers")
	f.Var(toggle{&s.Shrunken}, "shrunken", "a prepared network keeps the rules for 435 members or more")
	f.Var(toggle{&s.Sparse}, "sparse", "from 128 members on, a prepared table holds only its neighbourhood; cold implies it")
	f.Var(toggle{&s.FullTables}, "full-tables", "a prepared table holds 1,789 members, as among 400,000 peers, or all if there are fewer")
	f.Var(toggle{&s.SmallShards}, "small-shards", "shards split at 4,096 posts, not 65,536, and get lanes far sooner")
	f.Var(toggle{&s.StandIns}, "stand-ins", "prepared stores also hold the copies that an hour of naps would have left in them")
	f.StringVar(&s.Rate, "rate", s.Rate, "the network's publishes per identity")
	f.Var(count{&s.Work}, "work", "the network's proof-of-work bits")
	f.Var(count{&s.Upload}, "upload", "each peer's upload budget in kbit/s; 0 is a peer's default on a real network")

	f.Var(choice{&s.Links, []string{PerfectLinks, StormLinks, DoubledLinks}}, "links",
		"perfect; storm (20 ms median access delay, 1% loss, 5 Mbit/s up, 20 down); or doubled (twice that delay)")
	f.Var(share{&s.NAT, 0.9}, "nat", "share of peers behind NAT")
	f.Var(span{&s.NATMemory}, "nat-memory", "each NAT remembers an address for between 30 s and this")
	f.Var(share{&s.Stalls, 0.9}, "stalls", "share of peers frozen at any moment, for 2 to 10 s each")
	f.Var(share{&s.Sleepers, 0.9}, "sleepers", "share of peers asleep at any moment, for 30 s to 5 min each")
	f.Var(toggle{&s.Nightfall}, "nightfall", "all start awake, and the sleepers drop off within the warm-up")
	f.Var(share{&s.Churn, 100}, "churn", "share of peers that leave silently each hour; as many join")
	f.Var(share{&s.Hostile, 0.9}, "hostile", "share of hostile peers, split evenly among the behaviours")
	f.Var(span{&s.KeyTime}, "key-time", "how long a hostile peer works for each new identity; 0s makes them free")
	f.Var(choice{&s.Event, []string{NoEvent, StormEvent, DoublingEvent, AbsoluteEvent, UntidyEvents}}, "event",
		"none; storm (40% of searches, 30% of posts); doubling (storm, then twice that); absolute (12,000 and 1,500 a second); untidy")
	f.Var(count{&s.Data}, "data", "posts a peer, spread over the past year and loaded beforehand")

	f.Var(span{&s.Idle}, "idle", "quiet time before the warm-up, in which upkeep is measured")
	f.Var(span{&s.Warmup}, "warmup", "time before the traffic, with stalls and naps")
	f.Var(span{&s.LeadIn}, "lead-in", "the end of the warm-up has traffic that is checked but not timed, so that busy terms have their relays and lanes")
	f.Var(span{&s.Steady}, "steady", "traffic before churn begins, to compare the rest with")
	f.Var(share{&s.Exodus, 0.9}, "exodus", "share of peers that leave within one minute, a third of the way in")
	f.Var(count{&s.LongLists}, "long-lists", "words whose lists have full length")
	f.Var(count{&s.LongList}, "long-list", "postings in each of those lists")
	f.Var(count{&s.Import}, "import", "backdated posts published through the API during the traffic; 5% are deleted")
	f.Var(count{&s.Words}, "words", "if not 0, the only traffic is searches of this many words")
	f.Var(toggle{&s.Suggestions}, "suggestions", "a request for suggestions follows an empty answer, as on the page")
	f.Var(toggle{&s.OwnDevices}, "own-devices",
		"an author with past posts writes as from the device that sent them; otherwise nearly every post has a new one")
	f.Var(toggle{&s.AllRequests}, "all-requests", "members also edit posts, follow, read timelines and search loosely")
	f.Var(toggle{&s.Burst}, "burst", "one author publishes three times the rate at once")

	f.Var(share{&s.Either, 1}, "either", "share of ordinary searches that join words with OR")
	f.Var(share{&s.Among, 1}, "among", "share of ordinary searches that are among the followed authors")
	f.Var(share{&s.Alone, 1}, "authors-alone", "share of ordinary searches that are for the followed authors' posts, without a word")
	f.Var(count{&s.Followed}, "followed", "authors in such a search")
	f.Var(surges{&s.Surges}, "surges", "extra searches and short posts a second for words or hashtags, as TERM FROM TO SEARCHES POSTS, with commas; or none")
	f.Var(toggle{&s.BareSurges}, "bare-surges", "their posts and searches have no other word, so that a small network can carry one term's full-size rate")
	f.Var(count{&s.Comb}, "comb", "backdated posts, deletes and searches by date, a second, on the terms of long lists and surges")
	f.Var(list{&s.Handovers}, "handovers", "the kinds of hand-over, of ranges and lanes, that those terms must make; faults then wait for one and strike its shards")
	f.Var(count{&s.HostileReplicas}, "hostile-replicas", "hostile replicas in the home of one of those terms, and in every twelve members from there on")
	f.Var(choice{&s.ReplicaBehaviour, []string{"invent", "echo", "shorten", "withhold", "resurrect", "forge", "silent"}}, "replica-behaviour",
		"what they do: invent, echo, shorten, withhold, resurrect, forge or silent")
	f.Var(count{&s.HostileRelays}, "hostile-relays", "relays of the last of those terms that serve stale or shortened pages")

	f.Var(list{&s.Faults}, "faults", "kinds of fault to draw from, with commas; or all, or none")
	f.Var(span{&s.FaultGap}, "fault-gap", "mean time from one fault's start to the next")
	f.Var(span{&s.LongestPause}, "longest-pause", "the longest pause fault")
	f.Var(toggle{&s.Beyond}, "beyond", "faults may lose three or more replicas of a shard for good")
	f.StringVar(&s.Cuts, "cuts", s.Cuts, "the story of a sequence of cuts, such as growing; empty for none")
	f.Var(count{&s.Groups}, "groups",
		"if not 0, the peers form so many groups: in the event three are cut off, two lose power and two are destroyed")

	f.Var(toggle{&s.Audit}, "audit", "the network recovers after the traffic, and is audited")
	f.Var(span{&s.Settle}, "settle", "the longest wait for the network to recover before the audit")
	f.Var(count{&s.AuditPosts}, "audit-posts", "the most posts of the run that the audit looks for; 0 for all")
	f.Var(count{&s.AuditSearches}, "audit-searches", "ordinary searches in the audit")
	f.Var(count{&s.AuditPages}, "audit-pages", "pages read of each; 0 reads to the end")
	f.Var(toggle{&s.Drill}, "drill", "repeat the audit after killing two replicas, and after restarting every peer")
	s.defineFullSize(f)
	s.Sampling.define(f)
	s.defineBlackout(f)
	s.definePhones(f)
	return f
}

func (s *Settings) defineFullSize(f *flag.FlagSet) {
	f.Var(count{&s.Ladder}, "ladder", "extra searches read lists of 1,000 postings and up to this many to their ends")
	f.Var(share{&s.Pairs, 1}, "pairs",
		"share of the other surges' posts that hold the first one's term too; 40% of their searches then ask for both")
}

func (s *Settings) defineBlackout(f *flag.FlagSet) {
	f.Var(span{&s.EventFrom}, "event-from", "when the event begins; 0s is a third of the way in")
	f.Var(share{&s.Blackout, 0.9}, "blackout", "share of peers that are killed at one moment")
	f.Var(span{&s.BlackoutAt}, "blackout-at", "that moment")
	f.Var(span{&s.BlackoutFor}, "blackout-for", "how long they stay away; 0s is for good")
}

func (s *Settings) definePhones(f *flag.FlagSet) {
	f.Var(share{&s.Phones, 0.9}, "phones",
		"share of peers that are phones: behind NAT, open for 30 to 90 s with a live search, and then asleep")
	f.Var(share{&s.Sleepless, 1}, "sleepless", "share of the reachable peers that never nap")
	f.Var(share{&s.ThinLinks, 0.5}, "thin-links", "share of links that upload 128 kbit/s")
	f.Var(share{&s.JumpingLinks, 0.5}, "jumping-links",
		"share of links that jump every 10 to 60 s between their usual round trip and one of 0.7 s or more")
	f.Var(span{&s.SlowestTrip}, "slowest-trip", "the longest of those")
}

// Set changes one setting.
func (s *Settings) Set(name, value string) error {
	setting := s.define().Lookup(name)
	if setting == nil {
		return fmt.Errorf("there is no setting %q; `murmur-lab settings` lists them", name)
	}
	if err := setting.Value.Set(value); err != nil {
		return fmt.Errorf("%s cannot be %q: %w", name, value, err)
	}
	return nil
}

// Check reports settings that are out of range or that contradict each other.
func (s *Settings) Check() error {
	if _, _, err := network.ParseRate(s.Rate); err != nil {
		return err
	}
	switch {
	case s.Peers < 5:
		return errors.New("a run needs at least 5 peers")
	case float64(s.Peers)*(1-s.NAT) < 5:
		return errors.New("a run needs at least 5 peers that are not behind NAT")
	case !(s.Load > 0) || math.IsInf(s.Load, 0):
		return errors.New("load must be above 0")
	case s.For < time.Second:
		return errors.New("the traffic must last a second or more")
	case s.Steady >= s.For:
		return errors.New("steady must be shorter than the traffic")
	case s.FaultGap < time.Second || s.LongestPause < time.Second:
		return errors.New("fault-gap and longest-pause must be a second or more")
	case s.Work > network.MaxWork:
		return fmt.Errorf("work is at most %d bits", network.MaxWork)
	case s.Start == JoinStart && (s.Data > 0 || s.LongLists > 0):
		return errors.New("peers that start by joining have empty stores: set data=0 and long-lists=0, and use import")
	case slices.ContainsFunc(s.Handovers, func(kind string) bool { return kind != Ranges && kind != Lanes }):
		return errors.New("handovers takes ranges, lanes, both or none")
	case s.HostileReplicas > 5:
		return errors.New("a set has only 5 replicas")
	case len(s.Handovers)+s.HostileReplicas+s.HostileRelays > 0 && (!s.InMemory() || s.Start != PreparedStart):
		return errors.New("handovers, hostile-replicas and hostile-relays need simulated disks and a prepared start")
	case s.Cuts != "" && (s.NAT+s.Churn+s.Exodus > 0 || len(s.Faults) > 0):
		return errors.New("a sequence of cuts decides who is there: set nat, churn and exodus to 0%, and faults=none")
	case s.Mode == Process && (s.Cold || s.Hostile > 0):
		return errors.New("peer processes are unmodified, so they cannot be cold or hostile: set cold=off and hostile=0")
	}
	return cmp.Or(s.checkBenchmarks(), s.checkSampling())
}

func (s *Settings) checkBenchmarks() error {
	switch {
	case s.Start == JoinStart && (s.SmallShards || s.Ladder > 0 || s.Blackout+s.Phones > 0):
		return errors.New("small-shards, ladder, blackout and phones need a prepared start")
	case s.Ladder > 0 && s.Ladder < 1000:
		return errors.New("the ladder's lowest rung has 1000 postings")
	case s.EventFrom >= s.For || s.Event == DoublingEvent && s.EventFrom >= s.For*2/3:
		return errors.New("event-from is too late for the traffic")
	case s.Blackout > 0 && (s.BlackoutAt == 0 || s.BlackoutAt+s.BlackoutFor >= s.For):
		return errors.New("a blackout must begin and end within the traffic: change blackout-at, blackout-for or for")
	case s.Groups > 0 && s.Groups < 7:
		return errors.New("seven groups are struck, so there must be at least as many")
	case s.Phones > s.NAT:
		return errors.New("phones are behind NAT, so their share cannot be above nat")
	case s.SlowestTrip < ShortestJump:
		return fmt.Errorf("slowest-trip must be %v or more", ShortestJump)
	}
	return nil
}

// InMemory reports whether the stores are simulated disks.
func (s *Settings) InMemory() bool {
	return s.Mode == Virtual || s.Mode == Packed && s.Disks == MemoryDisks
}

// StartsSteady reports whether sleepers are asleep from the start. Peers that join must all be awake for that.
func (s *Settings) StartsSteady() bool { return s.Start == PreparedStart && !s.Nightfall }

// TrafficFrom is when the first requests are sent. Those before 0 are not timed.
func (s *Settings) TrafficFrom() time.Duration { return -min(s.LeadIn, s.Warmup) }

// PacketTick is Tick where it helps. A small network has too few packets in a tick to share among cores.
func (s *Settings) PacketTick() time.Duration {
	if s.Peers < tickingPeers {
		return 0
	}
	return s.Tick
}

// Fit chooses a number of peers that the given cores can carry, unless one is set.
func (s *Settings) Fit(cores int) {
	if s.Peers != 0 {
		return
	}
	switch s.Mode {
	case Virtual:
		s.Peers = 200
	case Packed:
		s.Peers = min(1000, max(40, int(float64(50*cores)/max(1, s.Load/5))))
	case Process:
		s.Peers = min(200, max(20, 10*cores))
	}
}

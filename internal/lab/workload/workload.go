// Package workload makes the lab's authors, past posts and live traffic. All of
// it follows from a seed, so that each machine of a run works out its own share.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// The true figures for each peer online: a load of 1.
const (
	SearchesPerSecond = 0.075
	PostsPerSecond    = 0.0125
	PostsPerPeer      = 375
	AuthorsPerPeer    = 5
)

// Config describes a run's traffic.
type Config struct {
	// Weight is how many even shares of the traffic this machine sends. Zero means one.
	Weight float64

	Seed     uint64
	Peers    int
	Load     float64 // multiplies the true rates
	Duration time.Duration
	From     time.Duration // when the ordinary searches and posts start: 0, or before
	Epoch    time.Time     // when the traffic starts, and the past year ends

	// Network and Work are the network's id, and the bits of work that it asks of a key.
	Network [16]byte
	Work    int

	PostsPerPeer int     // loaded beforehand
	Imports      int     // old posts that are published during the run
	Corpus       *Corpus // nil for generated texts

	// Words, if not 0, makes all traffic searches of that many words, to measure their cost alone.
	Words int

	Operators Operators
	// AllRequests adds edits, follows, timelines and loose searches.
	AllRequests bool

	Events    []Event
	LongLists []LongList
	Bursts    []Burst
	Surges    []scenario.Surge
	// BareSurges leaves the second word out of their posts and searches.
	BareSurges bool
	// Ladder is the postings of its top rung. Pairs is the share of later surges' posts that hold the first's term.
	Ladder int
	Pairs  float64
	// Comb is backdated posts, deletes of past posts and searches by date, a second, on the busy terms.
	Comb int

	Sampling Sampling
}

// LongList gives a word as many past posts as it would have at full size. They
// come on top of the ordinary ones. Searches for two such words are deep.
type LongList struct {
	Word  string
	Posts int
}

// Burst has a fresh author send Posts posts at once, to meet the rate limit.
type Burst struct {
	At    time.Duration
	Posts int
}

// Workload is immutable, and safe for concurrent use.
type Workload struct {
	// Past is what is loaded before the run.
	Past *Past

	source
	cfg        Config
	ordinary   int     // past posts, not counting those of long lists
	longTexts  []int32 // those of the past's texts that belong to long lists
	vocabulary *vocabulary
	flows      []flow // all the traffic of a sample
}

// New checks cfg and learns the words of its posts.
func New(cfg Config) (*Workload, error) {
	if cfg.Peers < 1 || !(cfg.Load >= 0) || cfg.Duration < 0 || cfg.PostsPerPeer < 0 {
		return nil, errors.New("a workload needs a peer, and no negative load, duration, rate or count of posts")
	}
	w := &Workload{source: source{seed: cfg.Seed}, cfg: cfg, ordinary: cfg.Peers * cfg.PostsPerPeer}
	if cfg.Sampling.Part == scenario.People {
		// Neighbouring initials have names that are about as common, so a few seeds in a row must spread over all.
		const stride = 11
		w.initial = consonants[cfg.Seed*stride%uint64(initials)]
	}
	posts := w.ordinary + 2*cfg.Ladder
	for _, list := range cfg.LongLists {
		if !isOneWord(list.Word) || list.Posts < 0 {
			return nil, fmt.Errorf("the long list %q needs one plain word and a count of posts", list.Word)
		}
		posts += list.Posts
	}
	if posts+w.Authors() > maxPast {
		return nil, fmt.Errorf("the past can hold %d posts and profiles at most", maxPast)
	}
	w.describePast(posts)
	if err := errors.Join(w.settleEvents(), w.checkSurges()); err != nil {
		return nil, err
	}
	w.cfg.Bursts = slices.SortedStableFunc(slices.Values(cfg.Bursts), func(a, b Burst) int { return cmp.Compare(a.At, b.At) })

	texts := max(1, w.ordinary+cfg.Imports+int(w.postRate()*cfg.Duration.Seconds()))
	if cfg.Sampling.Part != "" {
		texts = maxLearned
	}
	if cfg.Corpus != nil {
		texts = min(texts, len(cfg.Corpus.texts))
	}
	var err error
	if w.vocabulary, err = learn(texts, w.text); err != nil {
		return nil, err
	}
	w.addToPast(w.sample())
	return w, nil
}

func (w *Workload) searchRate() float64 { return SearchesPerSecond * w.cfg.Load * float64(w.cfg.Peers) }
func (w *Workload) postRate() float64   { return PostsPerSecond * w.cfg.Load * float64(w.cfg.Peers) }

// purpose keeps the random streams of one seed apart.
type purpose uint64

const (
	forKeys purpose = iota + 1
	forNames
	forTexts
	forPast
	forTags
	forTraffic
	forAudit
	forImports
	forSampling
)

// source is a seed, and makes what follows from that alone.
type source struct {
	seed uint64
	// initial, unless 0, is the letter that all names begin with.
	initial byte
}

// random gives the stream for the index-th thing of a purpose, so that any of
// them can be made without making those before it.
func (s source) random(p purpose, index int) *rand.Rand {
	return rand.New(rand.NewPCG(mix(s.seed^mix(uint64(p))), mix(uint64(index))))
}

// mix is the finaliser of SplitMix64. Near seeds would give PCG related streams.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

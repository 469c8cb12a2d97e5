// Package scorecard runs a fixed set of the lab's scenarios side by side, and sums them up in one table.
// See docs/verify/scorecard.md.
package scorecard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// fullCores is the machine that the trials are sized for.
const fullCores = 32

// trial is a scenario, cut to the scorecard's size.
type trial struct {
	name, scenario string
	set            []string
	seeds          int
	// cores is each seed's share of fullCores.
	cores int
	// memory is each seed's soft limit, in GiB.
	memory int
}

// The names of the trials.
const storm, ladder, crowd, tenfold = "storm", "ladder", "crowd", "tenfold"

// Tail names the parts of the benchmark of the slowest searches together. Each is a trial, with its scenario's name.
const Tail = "tail"

var trials = []trial{
	{name: storm, scenario: "full-tables", seeds: 3, cores: 6, memory: 24,
		set: []string{"data=5", "warmup=25s", "lead-in=5s", "for=30s"}},
	{name: ladder, scenario: "ladder", seeds: 1, cores: 4, memory: 12, set: []string{"for=45s"}},
	{name: crowd, scenario: "crowd", seeds: 1, cores: 3, memory: 8},
	{name: tenfold, scenario: "storm", seeds: 1, cores: 4, memory: 8,
		set: []string{
			"mode=virtual", "peers=400", "load=10", "data=30", "warmup=25s", "lead-in=10s", "for=60s", "all-requests=off",
		}},
	{name: Tail + "-common", scenario: "tail-common", seeds: 1, cores: 11, memory: 18},
	{name: Tail + "-words", scenario: "tail-words", seeds: 1, cores: 6, memory: 9},
	{name: Tail + "-tag", scenario: "tail-tag", seeds: 1, cores: 5, memory: 9},
	{name: Tail + "-people", scenario: "tail-people", seeds: 1, cores: 5, memory: 8},
	{name: Tail + "-deep", scenario: "tail-deep", seeds: 1, cores: 3, memory: 7},
	{name: Tail + "-rare", scenario: "tail-rare", seeds: 1, cores: 2, memory: 4},
}

func (t *trial) isTail() bool { return strings.HasPrefix(t.name, Tail) }

func (t *trial) isCalled(name string) bool { return name == t.name || name == Tail && t.isTail() }

var shortAudit = []string{"settle=20s", "audit-posts=50", "audit-searches=10"}

// job is one run of a trial.
type job struct {
	trial
	settings scenario.Settings
}

func (j *job) String() string { return fmt.Sprintf("%s-%d", j.name, j.settings.Seed) }

func (c *Config) jobs() (jobs []*job, err error) {
	for _, t := range trials {
		if len(c.Only) > 0 && !slices.ContainsFunc(c.Only, t.isCalled) {
			continue
		}
		for i := range cmp.Or(c.Seeds, t.seeds) {
			j, err := c.job(t, c.Seed+uint64(i))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", t.name, err)
			}
			jobs = append(jobs, j)
		}
	}
	// A few runs share the cores that the others would have had.
	asked := 0
	for _, j := range jobs {
		asked += j.cores
	}
	for _, j := range jobs {
		j.cores = max(j.cores, j.cores*c.Cores/asked)
	}
	return jobs, nil
}

func (c *Config) job(t trial, seed uint64) (*job, error) {
	s, err := scenario.Load(t.scenario)
	for _, assignment := range slices.Concat(shortAudit, t.set, c.Set) {
		err = errors.Join(err, s.Assign(assignment))
	}
	s.Seed, s.Posts = seed, c.Posts
	scaled := func(n int) int { return int(math.Ceil(float64(n) * c.Scale)) }
	s.Peers, s.Ladder = scaled(s.Peers), scaled(s.Ladder)
	s.FullPeers, s.FullPast, s.LongList = scaled(s.FullPeers), scaled(s.FullPast), scaled(s.LongList)
	for i, surge := range s.Surges {
		s.Surges[i].Searches, s.Surges[i].Posts = scaled(surge.Searches), scaled(surge.Posts)
	}
	// On fewer cores the runs take turns, since each needs its memory whatever its share.
	t.cores = min(c.Cores, max(scaled(t.cores), t.cores*c.Cores/fullCores))
	return &job{t, s}, errors.Join(err, s.Check())
}

// Package scorecard runs a fixed set of the lab's scenarios side by side, and sums them up in one table.
// See docs/verify/scorecard.md.
package scorecard

import (
	"errors"
	"fmt"
	"math"
	"slices"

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
const storm, ladder, pairs, crowd, tenfold = "storm", "ladder", "pairs", "crowd", "tenfold"

var trials = []trial{
	{name: storm, scenario: "full-tables", seeds: 3, cores: 6, memory: 24,
		set: []string{"data=5", "warmup=25s", "lead-in=5s", "for=30s"}},
	{name: ladder, scenario: "ladder", seeds: 1, cores: 4, memory: 12, set: []string{"for=45s"}},
	{name: pairs, scenario: "pairs", seeds: 1, cores: 3, memory: 8, set: []string{"for=20s"}},
	{name: crowd, scenario: "crowd", seeds: 1, cores: 3, memory: 8},
	{name: tenfold, scenario: "storm", seeds: 1, cores: 4, memory: 8,
		set: []string{"mode=virtual", "peers=400", "load=10", "data=30", "warmup=25s", "lead-in=10s", "for=60s"}},
}

var shortAudit = []string{"settle=20s", "audit-posts=50", "audit-searches=10"}

// job is one run of a trial.
type job struct {
	trial
	settings scenario.Settings
}

func (j *job) String() string { return fmt.Sprintf("%s-%d", j.name, j.settings.Seed) }

func (c *Config) jobs() (jobs []*job, err error) {
	for _, t := range trials {
		if len(c.Only) > 0 && !slices.Contains(c.Only, t.name) {
			continue
		}
		for i := range t.seeds {
			j, err := c.job(t, c.Seed+uint64(i))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", t.name, err)
			}
			jobs = append(jobs, j)
		}
	}
	return jobs, nil
}

func (c *Config) job(t trial, seed uint64) (*job, error) {
	s, err := scenario.Load(t.scenario)
	for _, assignment := range slices.Concat(shortAudit, t.set) {
		err = errors.Join(err, s.Assign(assignment))
	}
	s.Seed, s.Posts = seed, c.Posts
	scaled := func(n int) int { return int(math.Ceil(float64(n) * c.Scale)) }
	s.Peers, s.Ladder = scaled(s.Peers), scaled(s.Ladder)
	for i, surge := range s.Surges {
		s.Surges[i].Searches, s.Surges[i].Posts = scaled(surge.Searches), scaled(surge.Posts)
	}
	// On fewer cores the runs take turns, since each needs its memory whatever its share.
	t.cores = min(c.Cores, max(scaled(t.cores), t.cores*c.Cores/fullCores))
	return &job{t, s}, errors.Join(err, s.Check())
}

package scorecard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// Config says how to make a card.
type Config struct {
	// Lab is the murmur-lab program. Each run has a process of its own.
	Lab string
	// Label heads the card's column.
	Label string
	// Posts is the corpus, or empty for made-up posts.
	Posts string
	// Out takes a folder for each run.
	Out  string
	Seed uint64
	// Seeds, unless 0, is how many each trial has.
	Seeds int
	// Set overrides the settings of every trial, as NAME=VALUE.
	Set   []string
	Cores int
	// AtOnce, unless 0, is how many runs share each core. Runs in virtual time leave half of theirs idle.
	AtOnce int
	// Scale shrinks peers, lists and crowds, for a rehearsal.
	Scale float64
	// Only names the trials to run. With none, all are.
	Only     []string
	Progress io.Writer
}

// run is a job that has ended.
type run struct {
	*job
	// failure is why it has no figures.
	failure error
	record  history.Record
	result  *check.Result
	report  *report.Report
	sampled []report.SampledSearch
}

// Make does the runs, as many at once as have their cores.
func Make(ctx context.Context, c Config) (*Card, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	jobs, err := c.jobs()
	if err != nil {
		return nil, err
	}
	runs, cores := make([]run, len(jobs)), semaphore.NewWeighted(int64(c.Cores*max(1, c.AtOnce)))
	var running sync.WaitGroup
	var printing sync.Mutex
	for i, j := range jobs {
		if cores.Acquire(ctx, int64(j.cores)) != nil {
			break
		}
		running.Go(func() {
			defer cores.Release(int64(j.cores))
			start := time.Now()
			runs[i].job = j
			cpu, err := c.perform(ctx, &runs[i])
			runs[i].failure = err
			printing.Lock()
			defer printing.Unlock()
			fmt.Fprintf(c.Progress, "%v took %.0f s, and %.0f s of CPU on %d cores: %s\n",
				j, time.Since(start).Seconds(), cpu.Seconds(), j.cores, runs[i].summary())
		})
	}
	running.Wait()
	if ctx.Err() != nil {
		return nil, errors.New("the scorecard was interrupted")
	}
	card := &Card{Label: c.Label, Conditions: c.conditions(), Rows: rowsOf(runs)}
	for _, j := range jobs {
		card.Folders = append(card.Folders, filepath.Join(c.Out, j.String()))
	}
	return card, nil
}

func (c *Config) check() (err error) {
	names := []string{Tail}
	for _, t := range trials {
		names = append(names, t.name)
	}
	switch {
	case !(c.Scale > 0 && c.Scale <= 1):
		return errors.New("the scale must be above 0 and at most 1")
	case c.Seeds < 0:
		return errors.New("the number of seeds cannot be negative")
	case slices.ContainsFunc(c.Only, func(name string) bool { return !slices.Contains(names, name) }):
		return fmt.Errorf("the trials are %s", strings.Join(names, ", "))
	case c.Posts != "":
		_, err = workload.LoadCorpus(c.Posts)
	}
	return err
}

func (c *Config) conditions() string {
	posts := "made-up posts"
	if c.Posts != "" {
		posts = filepath.Base(c.Posts)
	}
	if c.Scale < 1 {
		posts += fmt.Sprintf(", SCALED by %g", c.Scale)
	}
	return fmt.Sprintf("seed %d, %d cores, %s", c.Seed, c.Cores, posts)
}

func (c *Config) perform(ctx context.Context, r *run) (cpu time.Duration, err error) {
	out := filepath.Join(c.Out, r.String())
	settings := filepath.Join(out, r.name+".scenario")
	if err := errors.Join(os.MkdirAll(out, 0o755), os.WriteFile(settings, []byte(r.settings.File()), 0o644)); err != nil {
		return 0, err
	}
	lab := exec.CommandContext(ctx, c.Lab, "run", settings, "--quiet", "--out", out)
	if r.settings.Mode == scenario.Packed {
		lab.Args = append(lab.Args, "--slow", "auto")
	}
	lab.Env = append(os.Environ(),
		fmt.Sprint("GOMAXPROCS=", r.cores), "GOGC=200", fmt.Sprintf("GOMEMLIMIT=%dGiB", r.memory))
	var complaint strings.Builder
	lab.Stderr = &complaint
	// A run that only has a bad verdict exits with 1 too, but without a complaint.
	if err := lab.Run(); err != nil && (lab.ProcessState.ExitCode() != 1 || complaint.Len() > 0) {
		return 0, fmt.Errorf("%w: %.2000s", err, complaint.String())
	}
	record, err := history.Load(filepath.Join(out, "run.history"))
	if err != nil {
		return 0, err
	}
	r.record, r.result = record.WithoutRequests(), check.Run(record)
	r.report = report.Of(&r.record, r.result)
	r.sampled = r.report.SampledSearches()
	return lab.ProcessState.UserTime() + lab.ProcessState.SystemTime(), nil
}

func (r *run) summary() string {
	if r.failure != nil {
		return r.failure.Error()
	}
	return r.report.Summary()
}

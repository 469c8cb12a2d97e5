package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/check"
)

type schedulesOptions struct {
	seeds, out string
	jobs       int
	set        []string
	handovers  bool
	cuts, naps bool
}

func schedulesCommand() *cobra.Command {
	var o schedulesOptions
	cmd := &cobra.Command{
		Use:   "schedules",
		Short: "Run seeded fault schedules on small networks, in virtual time",
		Long: "Run seeded fault schedules on small networks, in virtual time, one process a core.\n" +
			"A failure prints its seed and keeps its history. `murmur-lab run schedule --seed S` repeats one,\n" +
			"`murmur-lab run handover --seed S` one of those with hand-overs,\n" +
			"`murmur-lab run cuts --seed S` a sequence of cuts, and `murmur-lab run naps --seed S` one of naps.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	cmd.Flags().StringVar(&o.seeds, "seeds", "1-100", "the seeds to run, as `FIRST-LAST` or one number")
	cmd.Flags().BoolVar(&o.handovers, "handovers", false, "run the schedules whose faults and hostile peers strike during hand-overs")
	cmd.Flags().BoolVar(&o.cuts, "cuts", false, "run the sequences of cuts, a fifth of them on 200 peers or more")
	cmd.Flags().BoolVar(&o.naps, "naps", false, "run the stories in which members sleep through cuts and retirements")
	cmd.MarkFlagsMutuallyExclusive("handovers", "cuts", "naps")
	cmd.Flags().IntVar(&o.jobs, "jobs", runtime.GOMAXPROCS(0), "run `N` schedules at once")
	cmd.Flags().StringVar(&o.out, "out", "", "keep failed runs under `DIR` (default: a new temporary folder)")
	cmd.Flags().StringArrayVar(&o.set, "set", nil, "override a setting in every schedule, as `NAME=VALUE`")
	return cmd
}

func (o *schedulesOptions) scenario() string {
	switch {
	case o.handovers:
		return handoverScenario
	case o.cuts:
		return cutsScenario
	case o.naps:
		return napsScenario
	}
	return scheduleScenario
}

func parseSeeds(seeds string) (first, last uint64, err error) {
	from, to, isRange := strings.Cut(seeds, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 63)
	last, lastErr := strconv.ParseUint(to, 10, 63)
	if firstErr != nil || lastErr != nil || first > last {
		return 0, 0, fmt.Errorf("--seeds %q is not FIRST-LAST, such as 1-1000", seeds)
	}
	return first, last, nil
}

func (o *schedulesOptions) run(cmd *cobra.Command) error {
	first, last, err := parseSeeds(o.seeds)
	if err != nil {
		return err
	}
	if o.jobs < 1 {
		return errors.New("--jobs must be 1 or more")
	}
	if _, err := (&runOptions{set: o.set}).settings(runCommand(), o.scenario()); err != nil {
		return err
	}
	if o.out == "" {
		if o.out, err = os.MkdirTemp("", "murmur-lab-schedules-"); err != nil {
			return err
		}
		defer os.Remove(o.out) // only if nothing was kept
	}

	ctx, start := cmd.Context(), time.Now()
	var (
		jobs   errgroup.Group
		mu     sync.Mutex
		ran    int
		failed []uint64
		mended mendings
	)
	jobs.SetLimit(o.jobs)
	for seed := first; seed <= last && ctx.Err() == nil; seed++ {
		jobs.Go(func() error {
			mending, failure := o.runOne(ctx, seed)
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() != nil {
				return nil
			}
			if mending != nil {
				mended = append(mended, seededMending{seed, *mending})
			}
			if ran++; failure != nil {
				failed = append(failed, seed)
				fmt.Fprintf(cmd.OutOrStdout(), "seed %d: %v\n", seed, failure)
			}
			if ran%20 == 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d run, %d failed\n", ran, last-first+1, len(failed))
			}
			return nil
		})
	}
	_ = jobs.Wait() // the jobs report for themselves
	took := time.Since(start).Round(time.Second)
	mended.write(cmd.OutOrStdout())
	switch slices.Sort(failed); {
	case len(failed) > 0:
		fmt.Fprintf(cmd.OutOrStdout(), "FAIL: %d of %d schedules failed in %v, with seeds %v\n", len(failed), ran, took, failed)
		return errFailed
	case ctx.Err() != nil:
		return fmt.Errorf("interrupted after %d schedules, which passed", ran)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "PASS: %d schedules kept every promise, in %v\n", ran, took)
	return nil
}

// runOne gives a schedule a process of its own: a bubble is fastest on one core,
// and a panic then costs one seed.
func (o *schedulesOptions) runOne(ctx context.Context, seed uint64) (*check.Mending, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(o.out, fmt.Sprintf("seed-%d", seed))
	args := []string{"run", o.scenario(), "--seed", strconv.FormatUint(seed, 10), "--out", dir, "--quiet"}
	for _, assignment := range o.set {
		args = append(args, "--set", assignment)
	}
	child := exec.CommandContext(ctx, self, args...)
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := child.CombinedOutput()
	mending := readMending(dir)
	if err == nil || ctx.Err() != nil {
		return mending, os.RemoveAll(dir)
	}
	_ = os.WriteFile(filepath.Join(dir, "output.txt"), output, 0o644) // the failure is reported either way
	return mending, fmt.Errorf("%s (kept in %s)", gist(output), dir)
}

// gist is a run's panic, or else its last line.
func gist(output []byte) string {
	var last string
	for line := range bytes.Lines(bytes.TrimSpace(output)) {
		if last = string(bytes.TrimSpace(line)); strings.HasPrefix(last, "panic: ") || strings.HasPrefix(last, "fatal error: ") {
			break
		}
	}
	return text.Printable(last)
}

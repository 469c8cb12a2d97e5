package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/hostile"
	"github.com/murmur-search/murmur/internal/lab/pace"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/virtual"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// The scenarios that are drawn from the seed.
const scheduleScenario, handoverScenario, cutsScenario, napsScenario = "schedule", "handover", "cuts", "naps"

// settingFlags are the settings that have a flag of their own, as name and usage.
var settingFlags = [][2]string{
	{"peers", "run `N` peers (default: what fits the machine)"},
	{"load", "multiply the true rates by `X`"},
	{"for", "send traffic for `DURATION`"},
	{"seed", "draw peers, links, faults and traffic from seed `S` (default 1)"},
	{"posts", "take texts from `FILE`: JSON lines with a text field, gzipped or not"},
	{"mode", "run the peers in `MODE`: virtual, packed or process"},
}

type runOptions struct {
	verdictOptions
	clusterOptions
	set                []string
	dir, binary, slow  string
	lag                time.Duration
	quiet, log, pprofs bool
}

func runCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario and check it",
		Long: "Run a scenario and check it. SCENARIO is the path of a scenario file or one of:\n  " +
			strings.Join(append(scenario.Names(), scheduleScenario, handoverScenario, cutsScenario, napsScenario), ", ") +
			"\nThe exit code is 1 if a promise was broken or the run was starved of CPU, and 2 if the run could not be done.",
		Example: "  murmur-lab run storm --peers 2000 --load 10 --strict\n  murmur-lab run calm --mode virtual --set stalls=5%",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	for _, f := range settingFlags {
		flags.String(f[0], "", f[1])
	}
	flags.StringArrayVar(&o.set, "set", nil, "override a setting, as `NAME=VALUE`; may be repeated")
	flags.StringVar(&o.slow, "slow", "1",
		"slow every clock as far as the cores need (auto), and in the traffic at least by `FACTOR`")
	flags.DurationVar(&o.lag, "lag", pace.IdleLag,
		"with --slow, the mean `WAIT` of a packet for the slowest machine that the clock aims at")
	o.verdictOptions.addFlags(cmd)
	flags.StringVar(&o.dir, "dir", "", "keep the peers' folders and logs in `DIR` (default: under --out, until the run passes)")
	flags.StringVar(&o.binary, "binary", "", "the murmur `PROGRAM` of the process mode (default: built from the source here)")
	flags.BoolVar(&o.log, "log", false, "write the logs of in-process peers to peers.log under --out")
	flags.BoolVar(&o.pprofs, "profile", false, "write the lab's CPU profile, and its heap as the traffic ends, to cpu.pprof and heap.pprof under --out")
	flags.BoolVar(&o.quiet, "quiet", false, "show no progress")
	o.clusterOptions.addFlags(cmd)
	return cmd
}

// settings layers the flags over the scenario.
func (o *runOptions) settings(cmd *cobra.Command, name string) (scenario.Settings, error) {
	override := func(s *scenario.Settings) (err error) {
		for _, f := range settingFlags {
			if flag := cmd.Flags().Lookup(f[0]); flag.Changed {
				err = errors.Join(err, s.Set(flag.Name, flag.Value.String()))
			}
		}
		for _, assignment := range o.set {
			err = errors.Join(err, s.Assign(assignment))
		}
		return err
	}
	s := scenario.Defaults()
	err := override(&s) // for the seed
	if err != nil {
		return s, err
	}
	switch name {
	case scheduleScenario:
		s = plan.Schedule(s.Seed)
	case handoverScenario:
		s = plan.HandoverSchedule(s.Seed)
	case cutsScenario:
		s = plan.CutSchedule(s.Seed)
	case napsScenario:
		s = plan.NapSchedule(s.Seed)
	default:
		if s, err = scenario.Load(name); err != nil {
			return s, err
		}
	}
	if o.binary != "" {
		s.Mode = scenario.Process
	} else if len(o.hosts) > 0 {
		s.Mode, s.Disks = scenario.Packed, scenario.FileDisks
	}
	_ = override(&s) // it has just worked
	if o.binary != "" && s.Mode != scenario.Process {
		return s, errors.New("--binary needs the process mode")
	}
	if err := o.checkCluster(&s); err != nil {
		return s, err
	}
	s.Fit(runtime.GOMAXPROCS(0))
	if err := s.Check(); err != nil {
		return s, err
	}
	plan.FitCuts(&s)
	_, err = plan.New(s)
	return s, err
}

func (o *runOptions) run(cmd *cobra.Command, name string) error {
	settings, err := o.settings(cmd, name)
	if err != nil {
		return err
	}
	config := run.Config{
		Settings: settings, Progress: &run.Progress{}, Stacks: cmd.ErrOrStderr(),
		Binary: o.binary, Adversary: hostile.New(),
	}
	if err := setPace(o.slow, o.lag, &config); err != nil {
		return err
	}
	if settings.Posts != "" {
		if config.Corpus, err = workload.LoadCorpus(settings.Posts); err != nil {
			return err
		}
	}
	if err := o.place(cmd.Context(), &config); err != nil {
		return err
	}
	var own *share
	if len(o.hosts) > 0 {
		if own, err = openShare(cmd.Context(), &config); err != nil {
			return err
		}
		defer own.Close()
	}
	if err := o.makeFolders(&config); err != nil {
		return err
	}
	if settings.Mode == scenario.Process && config.Binary == "" {
		config.Binary, err = findMurmur(cmd.Context(), config.Dir)
	} else if settings.Mode == scenario.Process {
		config.Binary, err = exec.LookPath(config.Binary)
	}
	if err != nil {
		return err
	}

	progress := cmd.ErrOrStderr()
	if o.quiet {
		progress = io.Discard
	}
	fmt.Fprintf(progress, "%s: %d peers, %s, load %g, %v, seed %d; results in %s\n",
		settings.Name, settings.Peers, settings.Mode, settings.Load, settings.For, settings.Seed, o.out)
	path, runErr := o.perform(cmd.Context(), config, progress)
	config.Council.Close()
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return runErr
	}
	if len(o.hosts) > 0 {
		return cmp.Or(runErr, own.finish(cmd.Context(), &o.verdictOptions, cmd.OutOrStdout(), progress))
	}
	err = o.judge(cmd.OutOrStdout(), []string{path})
	if runErr != nil {
		return runErr
	}
	if err == nil && o.dir == "" {
		return os.RemoveAll(config.Dir)
	}
	return err
}

func (o *runOptions) makeFolders(config *run.Config) (err error) {
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "murmur-lab-"+config.Settings.Name+"-")
	} else {
		err = os.MkdirAll(o.out, 0o755)
	}
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(o.out, "run.scenario"), []byte(config.Settings.File()), 0o644); err != nil || config.Settings.InMemory() {
		return err
	}
	parent := o.dir
	if parent == "" {
		parent = o.out
	}
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	if len(o.hosts) == 0 {
		config.Dir, err = os.MkdirTemp(parent, "peers-")
		return err
	}
	// A machine that lost power must find its peers' folders again.
	config.Dir = filepath.Join(parent, fmt.Sprintf("peers-%d-%d", config.Epoch.Unix(), o.index))
	return os.MkdirAll(config.Dir, 0o700)
}

// heapAPeer is enough for a packed peer with a full store, and its garbage.
const heapAPeer = 48 << 20

// perform does the run, and returns the path of its history.
func (o *runOptions) perform(ctx context.Context, config run.Config, progress io.Writer) (path string, err error) {
	history, err := o.createHistory(o.out, &config)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, history.Close()) }()
	config.History = history
	if o.log {
		log, err := os.Create(filepath.Join(o.out, "peers.log"))
		if err != nil {
			return "", err
		}
		defer log.Close()
		config.Log = log
	}
	if o.pprofs {
		profile, err := os.Create(filepath.Join(o.out, "cpu.pprof"))
		if err != nil {
			return "", err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return "", err
		}
		defer pprof.StopCPUProfile()
		heap, err := os.Create(filepath.Join(o.out, "heap.pprof"))
		if err != nil {
			return "", err
		}
		defer heap.Close()
		config.HeapProfile = heap
	}
	if config.Settings.Mode == scenario.Packed {
		useHugePages(int64(config.Settings.Peers/max(1, len(config.Hosts))) * heapAPeer)
	}
	isVirtual := config.Settings.Mode == scenario.Virtual
	defer showProgress(progress, config.Progress, isVirtual)()
	if isVirtual {
		virtual.Run(virtualOptions(&config.Settings), func() { err = run.Run(ctx, config) })
	} else {
		err = run.Run(ctx, config)
	}
	return history.Name(), err
}

// virtualOptions give up replay only where more cores help, and never for a schedule.
func virtualOptions(s *scenario.Settings) virtual.Options {
	isSchedule := slices.Contains([]string{scheduleScenario, handoverScenario, cutsScenario}, s.Name)
	return virtual.Options{Tick: s.PacketTick(), Seed: s.Seed, Replay: isSchedule || s.PacketTick() == 0 || runtime.GOMAXPROCS(0) == 1}
}

// findMurmur builds the peer program from the source at hand, or else finds one
// beside the lab or on the PATH.
func findMurmur(ctx context.Context, dir string) (string, error) {
	built, err := filepath.Abs(filepath.Join(dir, "murmur"))
	if err != nil {
		return "", err
	}
	output, buildErr := exec.CommandContext(ctx, "go", "build", "-o", built, "github.com/murmur-search/murmur/cmd/murmur").CombinedOutput()
	if buildErr == nil {
		return built, nil
	}
	self, _ := os.Executable()
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), "murmur"), "murmur"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("no murmur program was found, so name one with --binary; building it gave: %w: %s", buildErr, output)
}

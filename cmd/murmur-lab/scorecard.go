package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/scorecard"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

func scorecardCommand() *cobra.Command {
	var config scorecard.Config
	cmd := &cobra.Command{
		Use:   "scorecard [CARD...]",
		Short: "Measure this build in one table, or set saved cards side by side",
		Long: "Measure this build in one table, and save it as card.json under --out.\n" +
			"Given such files, run nothing and set them side by side.\n" +
			"The exit code is 1 if a run was starved, did not finish or gave a wrong answer.",
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			if len(paths) == 0 {
				return makeCard(cmd, config)
			}
			cards := make([]*scorecard.Card, len(paths))
			for i, path := range paths {
				if cards[i], err = scorecard.Load(path); err != nil {
					return err
				}
			}
			return scorecard.WriteTable(cmd.OutOrStdout(), cards...)
		},
	}
	addTrialFlags(cmd, &config)
	flags := cmd.Flags()
	flags.StringVar(&config.Label, "label", "this build", "the `HEADING` of the card's column")
	flags.Float64Var(&config.Scale, "scale", 1, "shrink peers, lists and crowds by `FACTOR`, for a rehearsal")
	flags.StringSliceVar(&config.Only, "only", nil, "run only these `TRIALS`: storm, ladder, crowd, tenfold, tail")
	return cmd
}

func addTrialFlags(cmd *cobra.Command, config *scorecard.Config) {
	flags := cmd.Flags()
	flags.StringVar(&config.Posts, "posts", "", "take texts from `FILE`: JSON lines with a text field, gzipped or not")
	flags.StringVar(&config.Out, "out", "", "write each run's reports, and any card, to `DIR` (default: a temporary one)")
	flags.Uint64Var(&config.Seed, "seed", 1, "the first seed of each trial")
	flags.IntVar(&config.Seeds, "seeds", 0, "run each trial with `N` seeds (default: one, and three for the storm)")
}

func runTrials(cmd *cobra.Command, config *scorecard.Config) (_ *scorecard.Card, err error) {
	if !slowclock.Available {
		return nil, errors.New("this needs the lab's own runtime: build with scripts/build-lab")
	}
	if config.Lab, err = os.Executable(); err == nil && config.Out == "" {
		config.Out, err = os.MkdirTemp("", "murmur-scorecard-")
	}
	if err != nil {
		return nil, err
	}
	config.Progress, config.Cores = cmd.ErrOrStderr(), runtime.GOMAXPROCS(0)
	fmt.Fprintln(config.Progress, "Results in", config.Out)
	return scorecard.Make(cmd.Context(), *config)
}

func makeCard(cmd *cobra.Command, config scorecard.Config) error {
	card, err := runTrials(cmd, &config)
	if err != nil {
		return err
	}
	err = errors.Join(card.Save(filepath.Join(config.Out, "card.json")), scorecard.WriteTable(cmd.OutOrStdout(), card))
	if err == nil && !card.Sound() {
		return errFailed
	}
	return err
}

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
	config := scorecard.Config{Cores: runtime.GOMAXPROCS(0)}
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
	flags := cmd.Flags()
	flags.StringVar(&config.Posts, "posts", "", "take texts from `FILE`: JSON lines with a text field, gzipped or not")
	flags.StringVar(&config.Out, "out", "", "write the card and each run's reports to `DIR` (default: a temporary one)")
	flags.StringVar(&config.Label, "label", "this build", "the `HEADING` of the card's column")
	flags.Uint64Var(&config.Seed, "seed", 1, "the first seed of each trial")
	flags.Float64Var(&config.Scale, "scale", 1, "shrink peers, lists and crowds by `FACTOR`, for a rehearsal")
	flags.StringSliceVar(&config.Only, "only", nil, "run only these `TRIALS`: storm, ladder, pairs, crowd, tenfold")
	return cmd
}

func makeCard(cmd *cobra.Command, config scorecard.Config) (err error) {
	if !slowclock.Available {
		return errors.New("the scorecard slows the clock: use scripts/scorecard, or build with scripts/build-lab")
	}
	if config.Lab, err = os.Executable(); err == nil && config.Out == "" {
		config.Out, err = os.MkdirTemp("", "murmur-scorecard-")
	}
	if err != nil {
		return err
	}
	config.Progress = cmd.ErrOrStderr()
	fmt.Fprintln(config.Progress, "scorecard: about 12 minutes on 32 cores; results in", config.Out)
	card, err := scorecard.Make(cmd.Context(), config)
	if err != nil {
		return err
	}
	err = errors.Join(card.Save(filepath.Join(config.Out, "card.json")), scorecard.WriteTable(cmd.OutOrStdout(), card))
	if err == nil && !card.Sound() {
		return errFailed
	}
	return err
}

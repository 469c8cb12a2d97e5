package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/scorecard"
)

func tailCommand() *cobra.Command {
	var parts []string
	var over float64
	var dying bool
	config := scorecard.Config{Scale: 1}
	cmd := &cobra.Command{
		Use:   "tail [DIR...]",
		Short: "Measure the slowest searches of a full-size network, from samples of its terms",
		Long: "Run the parts of the benchmark of the slowest searches, and weigh their answers to full size.\n" +
			"Given folders, run nothing and pool the parts that they hold.\n" +
			"The exit code is 1 if a run did not finish or gave a wrong answer.",
		Example: "  murmur-lab tail --posts FILE --out new\n  murmur-lab tail --posts FILE --parts people --seeds 2\n" +
			"  murmur-lab tail new/tail-people-1 old/tail-{common,words,tag,rare}-1",
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			sound := true
			if len(paths) == 0 {
				chooseParts(&config, parts, dying)
				card, err := runTrials(cmd, &config)
				if err != nil {
					return err
				}
				paths, sound = card.Folders, card.Sound()
			}
			searches, err := loadSampledSearches(paths)
			if err == nil {
				err = report.PoolTail(searches).WriteText(cmd.OutOrStdout(), report.Number(over))
			}
			if err == nil && !sound {
				return errFailed
			}
			return err
		},
	}
	addTrialFlags(cmd, &config)
	flags := cmd.Flags()
	flags.StringSliceVar(&parts, "parts", append(slices.Clone(scenario.Parts), scenario.Deep), "run only these `PARTS`")
	flags.BoolVar(&dying, "dying", false, "kill a tenth of the peers during the event, and time the next 30 s")
	flags.IntVar(&config.AtOnce, "at-once", 1, "run `N` seeds at once, which keeps the cores busier; each needs 55 GB")
	flags.StringArrayVar(&config.Set, "set", nil, "override a setting of every part, as `NAME=VALUE`; may be repeated")
	flags.Float64Var(&over, "over", 400, "divide the searches that took over so many `MS` by cause")
	return cmd
}

func chooseParts(config *scorecard.Config, parts []string, dying bool) {
	for _, part := range parts {
		if !dying || part != scenario.Deep || len(parts) == 1 {
			config.Only = append(config.Only, scorecard.Tail+"-"+part)
		}
	}
	if dying {
		config.Set = append([]string{"blackout=10%", "blackout-at=8s", "for=38s", "event-from=1ms"}, config.Set...)
	}
}

func loadSampledSearches(paths []string) (all []report.SampledSearch, err error) {
	files, err := findFiles(paths, report.SampleFile)
	if err != nil {
		return nil, err
	}
	type run struct {
		part  string
		seed  uint64
		dying bool
	}
	seen := map[run]string{}
	for _, path := range files {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		searches, err := report.ReadSampledSearches(file)
		if err := errors.Join(err, file.Close()); err != nil || len(searches) == 0 {
			return nil, errors.Join(fmt.Errorf("%s is no sample of searches", path), err)
		}
		this := run{searches[0].Part, searches[0].Seed, searches[0].Dying}
		if seen[this] != "" {
			return nil, fmt.Errorf("%s and %s are the same part and seed", seen[this], path)
		}
		all, seen[this] = append(all, searches...), path
	}
	return all, nil
}

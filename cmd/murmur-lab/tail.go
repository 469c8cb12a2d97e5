package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/scorecard"
)

func tailCommand() *cobra.Command {
	var parts []string
	var over float64
	config := scorecard.Config{Scale: 1}
	cmd := &cobra.Command{
		Use:   "tail [DIR...]",
		Short: "Measure the slowest searches of a full-size network, from samples of its terms",
		Long: "Run the four parts of the benchmark of the slowest searches, and weigh their answers to full size.\n" +
			"Given folders, run nothing and pool the parts that they hold.\n" +
			"The exit code is 1 if a run did not finish or gave a wrong answer.",
		Example: "  murmur-lab tail --posts FILE --out new\n  murmur-lab tail --posts FILE --parts people --seeds 2\n" +
			"  murmur-lab tail new/tail-people-1 old/tail-words-1 old/tail-tag-1 old/tail-rare-1",
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			sound := true
			if len(paths) == 0 {
				for _, part := range parts {
					config.Only = append(config.Only, scorecard.Tail+"-"+part)
				}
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
	flags.StringSliceVar(&parts, "parts", scenario.Parts, "run only these `PARTS`")
	flags.StringArrayVar(&config.Set, "set", nil, "override a setting of every part, as `NAME=VALUE`; may be repeated")
	flags.Float64Var(&over, "over", 400, "divide the searches that took over so many `MS` by cause")
	return cmd
}

func loadSampledSearches(paths []string) (all []report.SampledSearch, err error) {
	files, err := findFiles(paths, report.SampleFile)
	if err != nil {
		return nil, err
	}
	type run struct {
		part string
		seed uint64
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
		this := run{searches[0].Part, searches[0].Seed}
		if seen[this] != "" {
			return nil, fmt.Errorf("%s and %s are the same part and seed", seen[this], path)
		}
		all, seen[this] = append(all, searches...), path
	}
	return all, nil
}

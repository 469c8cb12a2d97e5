package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/report"
)

// verdictOptions say how a history is judged and where the reports go.
type verdictOptions struct {
	strict, json, trace bool
	out                 string
}

func (o *verdictOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&o.strict, "strict", false, "also fail on a missed target")
	cmd.Flags().BoolVar(&o.json, "json", false, "print the report as JSON")
	cmd.Flags().BoolVar(&o.trace, "trace", false, "print the slowest searches and publishes before the report; trace.txt always has them")
	cmd.Flags().StringVar(&o.out, "out", "", "write the history and the reports to `DIR` (default: a new temporary folder)")
	cmd.MarkFlagsMutuallyExclusive("json", "trace")
}

// judge checks a run's histories, writes the reports, and returns errFailed if the run failed.
func (o *verdictOptions) judge(stdout io.Writer, histories []string) error {
	record, err := history.Load(histories...)
	if err != nil {
		return err
	}
	return o.report(stdout, record, check.Run(record))
}

// judgeSummaries is judge for machines that have checked their own answers.
func (o *verdictOptions) judgeSummaries(stdout io.Writer, summaries []*check.Summary) error {
	record, result, err := check.Merge(summaries)
	if err != nil {
		return err
	}
	return o.report(stdout, record, result)
}

func (o *verdictOptions) report(stdout io.Writer, record *history.Record, result *check.Result) (err error) {
	if err := writeFaults(filepath.Join(o.out, "faults.txt"), record); err != nil {
		return err
	}
	r := report.Of(record, result)
	files := map[string]func(io.Writer) error{
		"report.txt": r.WriteText, "report.json": r.WriteJSON, "report.html": r.WriteHTML, "trace.txt": r.WriteTrace,
		"explain.txt": r.WriteExplanation,
		"time.txt":    r.WriteTime,
	}
	if searches := r.SampledSearches(); len(searches) > 0 {
		files[report.SampleFile] = func(w io.Writer) error { return report.WriteSampledSearches(w, searches) }
	}
	for name, write := range files {
		file, err := os.Create(filepath.Join(o.out, name))
		if err != nil {
			return err
		}
		if err := errors.Join(write(file), file.Close()); err != nil {
			return err
		}
	}
	if o.json {
		err = r.WriteJSON(stdout)
	} else {
		if o.trace {
			err = r.WriteTrace(stdout)
		}
		fmt.Fprintf(stdout, "Plots: %s\n\n", filepath.Join(o.out, "report.html"))
		err = errors.Join(err, r.WriteText(stdout))
	}
	if err == nil && !r.Passed(o.strict) {
		return errFailed
	}
	return err
}

func mergeCommand() *cobra.Command {
	var o verdictOptions
	cmd := &cobra.Command{
		Use:   "merge PATH...",
		Short: "Check the histories of a run's machines as one, or a kept history again",
		Long: "Check the histories of a run's machines as one. Each PATH is a history, or a folder that is searched for them.\n" +
			"If there is none, add up the summaries that the machines wrote when they checked their own answers.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			histories, err := findFiles(paths, historyExtension)
			var summaries []*check.Summary
			if summaryPaths, noSummaries := findFiles(paths, summaryExtension); err != nil && noSummaries == nil {
				summaries, err = loadSummaries(summaryPaths)
			}
			if err != nil {
				return err
			}
			if o.out == "" {
				o.out, err = os.MkdirTemp("", "murmur-lab-merge-")
			} else {
				err = os.MkdirAll(o.out, 0o755)
			}
			if err != nil {
				return err
			}
			if len(summaries) > 0 {
				return o.judgeSummaries(cmd.OutOrStdout(), summaries)
			}
			return o.judge(cmd.OutOrStdout(), histories)
		},
	}
	o.addFlags(cmd)
	return cmd
}

// findFiles leaves out empty files, which come from starts that failed before the run.
func findFiles(paths []string, extension string) ([]string, error) {
	var found []string
	for _, root := range paths {
		err := filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			// A history that is named may be called anything.
			isNamed := path == root && extension == historyExtension && !strings.HasSuffix(path, summaryExtension)
			if err == nil && !info.IsDir() && info.Size() > 0 && (isNamed || strings.HasSuffix(path, extension)) {
				found = append(found, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("no %s file in %s", extension, strings.Join(paths, ", "))
	}
	return found, nil
}

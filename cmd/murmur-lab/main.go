// Murmur-lab runs many real peers, treats them badly, and checks every answer.
// See docs/verify/lab.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// Exit codes.
const (
	exitFailed = 1 // a promise was broken, the run was starved, or with --strict a target missed
	exitError  = 2 // the run could not be done
)

// errFailed is a verdict that has already been printed.
var errFailed = errors.New("failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends a slow stop at once
	os.Exit(execute(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func execute(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "murmur-lab",
		Short:         "Run many Murmur peers, treat them badly, and check every answer",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(runCommand(), schedulesCommand(), tailCommand(), scorecardCommand(), mergeCommand(), settingsCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	switch err := root.ExecuteContext(ctx); {
	case err == nil:
		return 0
	case errors.Is(err, errFailed):
		return exitFailed
	case errors.Is(err, run.ErrPeerFailed):
		fmt.Fprintln(stderr, "FAIL:", text.Printable(err.Error()))
		return exitFailed
	default:
		fmt.Fprintln(stderr, "murmur-lab:", text.Printable(err.Error()))
		return exitError
	}
}

func settingsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "settings [SCENARIO]",
		Short: "Print every setting with its meaning, as a scenario file to start from",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			settings := scenario.Defaults()
			if len(args) == 1 {
				if settings, err = scenario.Load(args[0]); err != nil {
					return err
				}
			}
			_, err = io.WriteString(cmd.OutOrStdout(), settings.File())
			return err
		},
	}
}

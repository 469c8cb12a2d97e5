// Package cli is the murmur program: `node` and `up` run peers, and every other command talks
// to a running peer through its HTTP API.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/node"
)

// The exit codes, by which scripts tell "nothing matches" (0) from "could not ask".
const (
	exitOK          = 0
	exitFailed      = 1
	exitUsage       = 2
	exitUnavailable = 3
	exitRateLimited = 4
)

// Run carries out one command line, without the program's name, and returns the exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	out := &checkedWriter{Writer: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	// Whatever fails before a command's own code has begun is a mistake in the command line.
	began := false
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := errors.Join(cmd.ValidateFlagGroups(), checkNames(cmd, args))
		began = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil && out.err != nil {
		began, err = true, fmt.Errorf("cannot write the output: %w", out.err)
	}
	if err == nil {
		return exitOK
	}
	if !began {
		usage := ""
		if cmd.HasParent() {
			usage = "\nUsage: " + cmd.UseLine()
		}
		err = api.Errorf(api.ErrInvalid, "%s%s\nSee '%s --help'.", strings.TrimSpace(err.Error()), usage, cmd.CommandPath())
	}
	report(cmd, err)
	return exitCode(err)
}

// checkedWriter keeps its first error, so that output which was lost, such as a secret, fails the command.
type checkedWriter struct {
	io.Writer
	err error
}

func (w *checkedWriter) Write(data []byte) (n int, err error) {
	if w.err == nil {
		n, w.err = w.Writer.Write(data)
	}
	return n, w.err
}

// checkNames refuses an empty name, as from a variable that was never set. It would stand for
// the default, and so act as another identity or on another network.
func checkNames(cmd *cobra.Command, args []string) error {
	for _, name := range []string{"as", "import", "dir", "api"} {
		if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	if cmd.HasParent() && cmd.Parent().Name() == "identity" && slices.Contains(args, "") {
		return errors.New("the identity's name is empty")
	}
	return nil
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "murmur",
		Short: "Search for posts and people on a network with no server",
		Example: `  murmur up                        # a local network with sample posts
  murmur post "Hello, #murmur"     # in another terminal
  murmur search '#murmur'`,
		Version:       node.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "Run peers:",
		upCommand(), nodeCommand(), markLatestCommand(), statusCommand(), inviteCommand(), peersCommand(), retireCommand(),
		acceptLossCommand())
	addGroup(root, "Use a running peer:",
		searchCommand(), peopleCommand(), completeCommand(), trendingCommand(),
		postCommand(), receiptCommand(), showCommand(), editCommand(), deleteCommand(), pendingCommand(), cancelCommand(),
		confirmCommand(),
		profileCommand(), identityCommand(), leaveCommand(), importCommand(), importsCommand(),
		exportCommand(), followCommand(), unfollowCommand(), muteCommand(), unmuteCommand(), muteListCommand(), pageCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// shownError is a failure whose account is already on standard output, as JSON if asked for.
type shownError struct{ error }

func (e shownError) Unwrap() error { return e.error }

// report explains err on standard error, and with --json also on standard output.
func report(cmd *cobra.Command, err error) {
	prefix := "murmur: "
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(cmd.ErrOrStderr(), prefix+text.Printable(strings.TrimSpace(line)))
		prefix = "  "
	}
	_, shown := errors.AsType[shownError](err)
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON && !shown {
		_, body := httpapi.EncodeError(err)
		_ = printJSON(cmd.OutOrStdout(), body) // the exit code tells of the failure in any case
	}
}

func exitCode(err error) int {
	if _, limited := errors.AsType[*api.RateLimitError](err); limited {
		return exitRateLimited
	}
	switch {
	case errors.Is(err, api.ErrInvalid):
		return exitUsage
	case errors.Is(err, api.ErrUnavailable):
		return exitUnavailable
	}
	return exitFailed
}

package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// session is one command's line to a running peer and to its user.
type session struct {
	peer *httpapi.Client
	in   io.Reader
	// out takes the results, and notes what is said about them, so that pipes get results alone.
	out, notes io.Writer
	json       bool
}

// withPeer gives cmd the flags that find a running peer, and makes run its action.
func withPeer(cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	dir := flags.String("dir", "", "the running peer's `folder` (default: $"+dirVariable+", your own peer, or that of 'murmur up')")
	address := flags.String("api", "", "reach the peer at `HOST:PORT`, with the token in $"+tokenVariable+" or in its folder")
	asJSON := flags.Bool("json", false, "print JSON, as the HTTP API gives it")
	_ = cmd.MarkFlagDirname("dir") // fails only for an unknown flag
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		peer, err := findPeer(cmd.Context(), *dir, *address, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		defer peer.Close()
		return run(cmd.Context(), &session{peer, cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr(), *asJSON}, args)
	}
	return cmd
}

// show prints value as JSON if that was asked for, and otherwise calls forPeople.
func (s *session) show(value any, forPeople func()) error {
	if s.json {
		return printJSON(s.out, value)
	}
	forPeople()
	_, err := s.out.Write(nil) // a checkedWriter repeats its first error
	return err
}

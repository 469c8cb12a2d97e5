package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
)

// payloadFlags returns a function that gives the payload, or nil if none was given.
func payloadFlags(cmd *cobra.Command) func(ctx context.Context) (*[]byte, error) {
	flags := cmd.Flags()
	literal := flags.String("payload", "", "an app's own `text`, which is signed but not searched")
	path := flags.String("payload-file", "", "take the payload from this `file`")
	cmd.MarkFlagsMutuallyExclusive("payload", "payload-file")
	return func(ctx context.Context) (*[]byte, error) {
		switch {
		case flags.Changed("payload"):
			return new([]byte(*literal)), nil
		case !flags.Changed("payload-file"):
			return nil, nil
		}
		return awaitInput(ctx, func() (*[]byte, error) { return readPayload(*path) })
	}
}

func readPayload(path string) (*[]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "--payload-file: %w", err)
	}
	defer file.Close()
	payload, err := io.ReadAll(io.LimitReader(file, maxInputBytes)) // the peer refuses far less
	return &payload, err
}

func showCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show ID", Short: "Show anyone's post, by its id", Args: cobra.ExactArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		answer, err := s.peer.Post(ctx, args[0])
		if err != nil {
			return err
		}
		names, err := newUsernames(s.peer)
		if err != nil {
			return err
		}
		return showAnswer(s, answer, func(posts []api.Post) { names.print(ctx, s, posts...) })
	})
}

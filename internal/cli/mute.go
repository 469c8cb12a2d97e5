package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/text"
)

func muteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mute [KEY]",
		Short: "Hide a key's posts and profile on this peer, or list the muted keys",
		Long: `Hide a key's posts and profile in this peer's searches. Nobody else learns of it.
Without KEY, list the muted keys. 'murmur people' and 'murmur search --json' show whole keys.`,
		Args: cobra.MaximumNArgs(1),
	}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		if len(args) > 0 {
			return s.setMuted(ctx, args[0], true)
		}
		keys, err := s.peer.Muted(ctx)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"keys": keys}, func() {
			for _, key := range keys {
				fmt.Fprintln(s.out, text.Printable(key))
			}
			if len(keys) == 0 {
				fmt.Fprintln(s.notes, "No key is muted.")
			}
		})
	})
}

func unmuteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unmute KEY", Short: "Show a muted key again", Args: cobra.ExactArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.setMuted(ctx, args[0], false)
	})
}

func (s *session) setMuted(ctx context.Context, key string, muted bool) error {
	if key == "" {
		return api.Errorf(api.ErrInvalid, "KEY is empty")
	}
	if err := s.peer.SetMuted(ctx, key, muted); err != nil {
		return adviseOnKey(err)
	}
	return s.show(map[string]any{"key": key, "muted": muted}, func() {
		verb := "unmuted"
		if muted {
			verb = "muted"
		}
		fmt.Fprintln(s.out, verb, byline(key, ""))
	})
}

// adviseOnKey is for those who give the name or the fingerprint that they see beside a post.
func adviseOnKey(err error) error {
	if errors.Is(err, api.ErrInvalid) {
		return fmt.Errorf("%w\n'murmur people NAME' and 'murmur search --json' show whole keys", err)
	}
	return err
}

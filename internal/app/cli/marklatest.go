package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur"
)

func markLatestCommand() *cobra.Command {
	var dirFlag string
	cmd := &cobra.Command{
		Use:   "mark-latest",
		Short: "Say that a moved or upgraded folder is no backup",
		Long: `Say that a stopped peer's folder has all that the peer ever saved, and that no other copy of it
will run. Use it once, after moving a folder or upgrading one of the first two releases. Without
it such a folder counts as a backup, and several at once make answers partial.

Never use it on a backup, nor at every start: answers could then lack saved posts and not say so.`,
		Example: "  murmur mark-latest --dir /var/lib/murmur",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := peerDir(dirFlag)
			if err != nil {
				return err
			}
			if err := murmur.MarkLatest(dir); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Marked. Start the peer on this folder, and on no other copy of it.")
			return nil
		},
	}
	cmd.Flags().StringVar(&dirFlag, "dir", "", "the peer's `folder` (default: as for murmur node)")
	_ = cmd.MarkFlagDirname("dir") // fails only for an unknown flag
	return cmd
}

package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
)

func editCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "edit ID TEXT...",
		Short: "Correct one of your posts, from any of your devices",
		Long: "Give a post a new text. It keeps its id, time, labels and replies, and shows as edited.\n" +
			"With - as TEXT it is read from standard input.",
		Example: `  murmur edit ID "The ferry runs again at noon #storm"`,
		Args:    cobra.MinimumNArgs(2),
	}
	as := asFlag(cmd)
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, args []string) (err error) {
		edit := api.Edit{Text: strings.Join(args[1:], " "), As: *as}
		if edit.Text == "-" {
			if edit.Text, err = s.readInput(ctx); err != nil {
				return err
			}
		}
		state, err := author.Edit(ctx, args[0], edit)
		if err != nil {
			return fmt.Errorf("%s: %w", failedWrite(err), err)
		}
		return s.showChange(args[0], state, "edit", "edited")
	})
}

package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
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
		before, _ := s.peer.Post(ctx, args[0]) // without it, every name counts as new
		state, err := author.Edit(ctx, args[0], edit)
		if err != nil {
			return fmt.Errorf("%s: %w", failedWrite(err), err)
		}
		fmt.Fprint(s.notes, remarksOnMentions(before.Results, edit.Text))
		return s.showChange(args[0], state, "edit", "edited")
	})
}

// remarksOnMentions names those for whom to:me no longer follows a post's text, since an edit keeps the labels.
func remarksOnMentions(before []api.Post, edited string) string {
	var had []string
	for _, post := range before {
		had = text.Mentions(post.Text)
	}
	var remarks strings.Builder
	has := text.Mentions(edited)
	for _, name := range slices.Concat(has, had) {
		switch {
		case !slices.Contains(had, name):
			fmt.Fprintf(&remarks, "An edit adds no mention, so %s may not find this with to:me.\n", text.Printable(name))
		case !slices.Contains(has, name):
			fmt.Fprintf(&remarks, "An edit takes back no mention, so %s may still find this with to:me.\n", text.Printable(name))
		}
	}
	return remarks.String()
}

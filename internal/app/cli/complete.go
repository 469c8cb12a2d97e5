package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func completeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "complete TEXT...",
		Short:   "Complete a query's last word, hashtag or name",
		Example: "  murmur complete storm fer\n  murmur complete '#throwb'\n  murmur complete from:@an",
		Args:    cobra.MinimumNArgs(1),
	}
	as := asFlag(cmd)
	return withViewer(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
		completions, err := me.Completions(ctx, api.Request{Query: strings.Join(args, " "), As: *as, Patient: true})
		if err != nil {
			return err
		}
		return s.show(map[string][]string{"completions": append([]string{}, completions...)}, func() {
			for _, completion := range completions {
				fmt.Fprintln(s.out, text.Printable(completion))
			}
			if len(completions) == 0 {
				fmt.Fprintln(s.notes, "Your peer knows no word or name that begins so.")
			}
		})
	})
}

package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func trendingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "trending", Short: "List the hashtags that are busy now", Args: cobra.NoArgs}
	as := asFlag(cmd)
	return withViewer(cmd, func(ctx context.Context, s *session, me api.Peer, _ []string) error {
		answer, err := me.Trending(ctx, api.Request{As: *as})
		if err != nil {
			return err
		}
		if answer.Partial && len(answer.Results) == 0 && !s.json {
			return api.Errorf(api.ErrUnavailable, "could not ask the network. Try again, or see 'murmur status'")
		}
		return s.show(answer, func() {
			for _, trend := range answer.Results {
				posts := count(trend.Posts, "post")
				if trend.Posts == api.DefaultLimit {
					posts += " or more"
				}
				fmt.Fprintf(s.out, "%s  %s, by %s\n", text.Printable(trend.Tag), posts, count(trend.Authors, "author"))
			}
			if until, gap := answer.Gap(); gap != "" && !answer.Partial {
				fmt.Fprintf(s.notes, gapNotes[gap], until.Local().Format(time.DateTime))
			} else if answer.Partial {
				fmt.Fprintln(s.notes, "Partial: too few peers answered, so others may be busier.")
			} else if len(answer.Results) == 0 {
				fmt.Fprintln(s.notes, "No hashtag has been busy in the last hour.")
			}
		})
	})
}

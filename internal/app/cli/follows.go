package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func followCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow [KEY]",
		Short: "Follow somebody, or list whom you follow",
		Long: `Follow somebody, on all of an identity's devices. Anybody on the network can see whom you follow.
KEY may also be the id of one of their posts, or @NAME if only one person has that username.
Without KEY, list the followed keys. 'murmur search from:following' finds their posts.`,
		Args: cobra.MaximumNArgs(1),
	}
	return asMuter(cmd, func(ctx context.Context, m muter, args []string) error {
		if len(args) > 0 {
			return m.setFollowed(ctx, args[0], true)
		}
		return m.listFollows(ctx)
	})
}

func unfollowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unfollow KEY", Short: "Stop following somebody", Args: cobra.ExactArgs(1)}
	return takingOff(cmd, muter.followedKeys, func(ctx context.Context, m muter, args []string) error {
		return m.setFollowed(ctx, args[0], false)
	})
}

func (m muter) listFollows(ctx context.Context) error {
	follows, err := m.me.Follows(ctx, m.as)
	if err != nil {
		return err
	}
	return m.show(follows, func() {
		for _, key := range follows.Keys {
			fmt.Fprintln(m.out, text.Printable(key))
		}
		if follows.Gap != "" {
			fmt.Fprintf(m.notes, "Follows from before %s may have been lost.\n", follows.GapUntil.Local().Format(time.DateTime))
		} else if len(follows.Keys) == 0 {
			fmt.Fprintln(m.notes, "Nobody is followed.")
		}
	})
}

func (m muter) setFollowed(ctx context.Context, key string, followed bool) error {
	receipt, err := withinRate(ctx, m.session, func() (api.FollowReceipt, error) {
		return m.me.SetFollowed(ctx, m.as, key, followed)
	})
	if err != nil {
		return adviseOnKey(err)
	}
	return m.show(receipt, func() {
		state := text.Printable(string(receipt.State))
		if !followed {
			fmt.Fprintf(m.out, "%s: not following %s\n", state, byline(key, ""))
			return
		}
		fmt.Fprintf(m.out, "%s: following %s\n", state, byline(key, ""))
		fmt.Fprintln(m.notes, "Anybody on the network can see whom you follow.")
	})
}

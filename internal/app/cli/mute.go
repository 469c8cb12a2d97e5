package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// muter is an identity that a command about mutes or follows acts as.
type muter struct {
	*session
	me api.Peer
	as string
}

type muterRun = func(ctx context.Context, m muter, args []string) error

func asMuter(cmd *cobra.Command, run muterRun) *cobra.Command { return takingOff(cmd, nil, run) }

// takingOff is asMuter for a command that takes its KEY off a list.
func takingOff(cmd *cobra.Command, list lister, run muterRun) *cobra.Command {
	as := asFlag(cmd)
	return withAuthor(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
		m := muter{s, me, *as}
		if len(args) > 0 {
			key, err := m.keyNamed(ctx, args[0], list)
			if err != nil {
				return err
			}
			args = []string{key}
		}
		return run(ctx, m, args)
	})
}

func muteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mute [KEY]",
		Short: "Hide a key's posts and profile from an identity, or list the muted keys",
		Long: `Hide a key's posts and profile in an identity's searches on this peer. Nobody else learns of it.
KEY may also be the id of one of its posts, or @NAME if only one person has that username.
Without KEY, list the muted keys.`,
		Args: cobra.MaximumNArgs(1),
	}
	return asMuter(cmd, func(ctx context.Context, m muter, args []string) error {
		if len(args) > 0 {
			return m.setMuted(ctx, args[0], true)
		}
		return m.list(ctx)
	})
}

func unmuteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unmute KEY", Short: "Show a muted key again", Args: cobra.ExactArgs(1)}
	return takingOff(cmd, muter.hiddenKeys, func(ctx context.Context, m muter, args []string) error {
		return m.setMuted(ctx, args[0], false)
	})
}

func muteListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "mute-list", Short: "Publish whom you have muted, or follow another's list", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	publishing := func(use, short string, public bool) *cobra.Command {
		return asMuter(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs},
			func(ctx context.Context, m muter, _ []string) error { return m.publish(ctx, public) })
	}
	following := func(use, short string, off lister) *cobra.Command {
		return takingOff(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}, off,
			func(ctx context.Context, m muter, args []string) error { return m.follow(ctx, args[0], off == nil) })
	}
	cmd.AddCommand(
		publishing("publish", "Put the keys that you have muted by now on your public list", true),
		publishing("withdraw", "Delete your public list, and keep your mutes", false),
		following("follow KEY", "Hide those on KEY's list, now and as it changes", nil),
		following("unfollow KEY", "Stop following KEY's list", muter.publisherKeys))
	return cmd
}

func (m muter) list(ctx context.Context) error {
	mutes, err := m.me.Mutes(ctx, m.as)
	if err != nil {
		return err
	}
	return m.show(mutes, func() {
		for _, key := range mutes.Keys {
			fmt.Fprintln(m.out, text.Printable(key))
		}
		for _, list := range mutes.Follows {
			fmt.Fprintf(m.notes, "The list of %s hides %s.\n", text.Printable(list.Key), count(len(list.Keys), "key"))
		}
		if len(mutes.Keys)+len(mutes.Follows) == 0 {
			fmt.Fprintln(m.notes, "No key is muted.")
		}
	})
}

func (m muter) setMuted(ctx context.Context, key string, muted bool) error {
	if err := m.me.SetMutedAs(ctx, m.as, key, muted); err != nil {
		return adviseOnKey(err)
	}
	return m.show(map[string]any{"key": key, "muted": muted}, func() {
		verb := "unmuted"
		if muted {
			verb = "muted"
		}
		fmt.Fprintln(m.out, verb, byline(key, ""))
	})
}

func (m muter) follow(ctx context.Context, key string, follow bool) error {
	list, err := m.me.FollowMutes(ctx, m.as, key, follow)
	if err != nil {
		return adviseOnKey(err)
	}
	return m.show(list, func() {
		if follow {
			fmt.Fprintf(m.out, "following %s, which hides %s\n", byline(key, ""), count(len(list.Keys), "key"))
		} else {
			fmt.Fprintln(m.out, "not following", byline(key, ""))
		}
	})
}

func (m muter) publish(ctx context.Context, public bool) error {
	if err := m.checkCanSign(ctx); err != nil { // first, since to begin stops the change of the app that can
		return err
	}
	change, err := m.me.BeginMuteListChange(ctx, m.as, public)
	if err != nil {
		return err
	}
	receipt, err := withinRate(ctx, m.session, func() (api.MuteListReceipt, error) {
		return m.me.MakeMuteListChange(ctx, change)
	})
	if err != nil {
		return err
	}
	return m.show(receipt, func() {
		fmt.Fprintf(m.out, "%s: your public list has %s\n",
			text.Printable(string(receipt.State)), count(receipt.Listed, "key"))
		if others := receipt.Listed - len(change.Muted); others > 0 {
			fmt.Fprintf(m.notes, "It keeps %s not muted on this peer. To take one off, unmute it and publish again.\n",
				count(others, "key"))
		}
		if public {
			fmt.Fprintf(m.notes, "Others follow it with 'murmur mute-list follow %s'.\n", text.Printable(receipt.Key))
		}
	})
}

// checkCanSign refuses a key that may have mutes on the peer, but has no secret there.
func (m muter) checkCanSign(ctx context.Context) error {
	key, err := posting.ParseKey(m.as)
	if err != nil {
		return nil //nolint:nilerr // it is a name, which the peer looks up
	}
	identities, err := m.me.Identities(ctx)
	isIt := func(i api.Identity) bool { return i.Name == m.as || i.Key == key.String() }
	if err == nil && !slices.ContainsFunc(identities, isIt) {
		return api.Errorf(api.ErrNotFound, "this peer lacks the secret of that key, so give it with --key FILE")
	}
	return err
}

// withinRate repeats a change of a list for as long as the identity's rate refuses it.
func withinRate[T any](ctx context.Context, s *session, change func() (T, error)) (T, error) {
	receipt, err := change()
	for limited := new(api.RateLimitError); errors.As(err, &limited); receipt, err = change() {
		fmt.Fprintf(s.notes, "Waiting %s for this identity's rate.\n", limited.RetryAfter.Round(time.Second))
		if !async.Sleep(ctx, limited.RetryAfter) {
			return receipt, ctx.Err()
		}
	}
	return receipt, err
}

// adviseOnKey is for those who give the fingerprint that they see beside a post.
func adviseOnKey(err error) error {
	if errors.Is(err, api.ErrInvalid) {
		return fmt.Errorf("%w\ngive @NAME, the id of a post, or a whole key as 'murmur people NAME' shows it", err)
	}
	return err
}

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/text"
)

// leavePoll is the wait between two looks at a write that must be saved before the next step.
const leavePoll = 500 * time.Millisecond

func yesFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("yes", false, "do not ask first")
}

// confirm stands before what cannot be undone. A script has nobody to ask, and must say --yes.
func (s *session) confirm(ctx context.Context, yes bool, warning string) error {
	if yes {
		return nil
	}
	if !isTerminal(s.notes) {
		return api.Errorf(api.ErrInvalid, "%s\nTo go ahead, add --yes.", warning)
	}
	fmt.Fprint(s.notes, warning, "\nType yes to go ahead: ")
	answer, _ := awaitInput(ctx, func() (string, error) { return bufio.NewReader(s.in).ReadString('\n') })
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return errors.New("nothing was changed")
	}
	return nil
}

const purgeGoesOn = "Your peer may go on deleting, also after a restart. See 'murmur pending', and stop it with 'murmur cancel ID'"

// isOver reports whether an error says that a purge was refused or cancelled.
func isOver(err error) bool {
	return failedWrite(err) == "refused" || errors.Is(err, api.ErrConflict)
}

// purge follows a delete of many posts to its end, or until it is held.
func (s *session) purge(ctx context.Context, author api.Peer, request api.Purge) (receipt api.PurgeReceipt, err error) {
	for receipt.State != api.Saved {
		deleted := receipt.Deleted
		if receipt, err = author.DeletePosts(ctx, request); err != nil {
			// The peer may have taken the order, though no reply says so.
			if author == api.Peer(s.peer) && !isOver(err) {
				err = fmt.Errorf("%w\n%s", err, purgeGoesOn)
			}
			return receipt, err
		}
		if receipt.Question != "" {
			return receipt, api.Errorf(api.ErrUnavailable, "the peer is offline, so the posts are still public. "+
				"Run this again once it is online, or give it up with 'murmur cancel %s'", receipt.Question)
		}
		// A restart of the peer begins the count anew.
		if request.Until, receipt.Deleted = receipt.Until, max(receipt.Deleted, deleted); receipt.State == api.Pending {
			fmt.Fprintf(s.notes, "Deleted %s so far.\n", count(receipt.Deleted, "post"))
		}
	}
	return receipt, nil
}

func (s *session) deleteMany(ctx context.Context, author api.Peer, request api.Purge, yes bool) error {
	which := "every post and follow of this identity"
	if !request.All {
		which = fmt.Sprintf("the posts of the import %q", request.Import)
	}
	warning := "This deletes " + which + " for good. Only an export can bring them back, with new ids."
	if err := s.confirm(ctx, yes, warning); err != nil {
		return err
	}
	receipt, err := s.purge(ctx, author, request)
	if err != nil {
		return err
	}
	return s.show(receipt, func() {
		fmt.Fprintln(s.out, "deleted", count(receipt.Deleted, "post"))
		if receipt.Spared > 0 {
			fmt.Fprintf(s.notes, "Still public: %s that another import has too. See 'murmur imports'.\n", count(receipt.Spared, "post"))
		}
	})
}

func (s *session) removeProfile(ctx context.Context, author api.Peer, as string) error {
	receipt, err := author.RemoveProfile(ctx, as)
	if err != nil {
		return fmt.Errorf("%s: %w", failedWrite(err), err)
	}
	return s.show(receipt, func() {
		if receipt.State == api.Pending {
			fmt.Fprintln(s.out, "pending removal of the profile of", byline(receipt.Key, ""))
			fmt.Fprintln(s.notes, keepsTrying)
		} else {
			fmt.Fprintln(s.out, "removed the profile of", byline(receipt.Key, ""))
		}
	})
}

func removeIdentityCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Take an identity's secret off this peer; its posts stay", Args: cobra.ExactArgs(1)}
	yes := yesFlag(cmd)
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		err := s.confirm(ctx, *yes, "Unless you have its secret elsewhere, nobody can ever delete this identity's posts or change its profile.")
		if err == nil {
			err = s.peer.RemoveIdentity(ctx, args[0])
		}
		if err != nil {
			return err
		}
		return s.show(map[string]api.State{"state": api.Deleted}, func() { fmt.Fprintln(s.out, "removed", text.Printable(args[0])) })
	})
}

func leaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Delete your posts, your profile and your identity",
		Long: `Delete all of an identity's posts, remove its profile, and then take its secret off this peer.
The secret stays until the rest is saved, and the identity can post nothing meanwhile. If the
command is stopped, run it again, or cancel its purge in 'murmur pending' to stay.
With --key there is no secret on the peer, and the file is left alone.`,
		Args: cobra.NoArgs,
	}
	as, yes := asFlag(cmd), yesFlag(cmd)
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, _ []string) error {
		if author != api.Peer(s.peer) {
			return s.leaveWithKey(ctx, author, *yes)
		}
		const warning = "This deletes every post and follow of the identity %q, its profile and its secret, for good."
		if err := s.confirm(ctx, *yes, fmt.Sprintf(warning, *as)); err != nil {
			return err
		}
		receipt, err := s.leave(ctx, *as)
		if err != nil {
			return err
		}
		return s.show(receipt, func() {
			fmt.Fprintf(s.out, "deleted %s, the profile and the identity %s\n", count(receipt.Deleted, "post"), text.Printable(*as))
		})
	})
}

// leave erases an identity's secret once nothing is left that would need it.
func (s *session) leave(ctx context.Context, as string) (api.PurgeReceipt, error) {
	request := api.Purge{All: true, Leave: true, As: as}
	receipt, removal, err := s.withdraw(ctx, s.peer, request)
	if err == nil && removal.State != api.Saved {
		err = s.persist(ctx, func() error { return s.checkRemoved(ctx, removal.Key) })
	}
	if err != nil {
		return receipt, err
	}
	request.Until = receipt.Until
	return receipt, s.persist(ctx, func() error {
		if _, err := s.peer.DeletePosts(ctx, request); err != nil { // after a cancel there may be new posts
			return fmt.Errorf("the identity stays: %s", err) //nolint:errorlint // this conflict is none to wait out
		}
		return s.removeEveryName(ctx, as)
	})
}

// checkRemoved returns a conflict while the removal of a profile may yet be saved. One that is no longer pending may have been cancelled.
func (s *session) checkRemoved(ctx context.Context, key string) error {
	pending, err := s.peer.Pending(ctx)
	if err != nil {
		return err
	}
	goesOn := func(w api.PendingWrite) bool {
		return w.Kind == api.ProfileWrite && w.Key == key && w.Held != api.ByProfile
	}
	if slices.ContainsFunc(pending, goesOn) {
		return api.Errorf(api.ErrConflict, "the removal of the profile is not yet saved")
	}
	switch answer, err := s.peer.Profile(ctx, key); {
	case err != nil:
		return err
	case len(answer.Results) > 0:
		return errors.New("the identity stays, since its profile is still there. To leave, run this again. To stay, cancel its purge in 'murmur pending'")
	case answer.Unsettled():
		return api.Errorf(api.ErrConflict, "too few replicas answer to tell whether the profile is gone")
	}
	return nil
}

// removeEveryName erases the secret of an identity that is given by a name or its key. as stays valid until the last step.
func (s *session) removeEveryName(ctx context.Context, as string) error {
	identities, err := s.peer.Identities(ctx)
	if err != nil {
		return err
	}
	key, last := as, []string{}
	if i := slices.IndexFunc(identities, func(one api.Identity) bool { return one.Name == as }); i >= 0 {
		key, last = identities[i].Key, []string{as}
	}
	var names []string
	for _, one := range identities {
		if strings.EqualFold(one.Key, key) && one.Name != as {
			names = append(names, one.Name)
		}
	}
	if names = append(names, last...); len(names) == 0 {
		return api.Errorf(api.ErrNotFound, "this peer has no identity named %q", as)
	}
	for _, name := range names {
		if err := s.peer.RemoveIdentity(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) leaveWithKey(ctx context.Context, author api.Peer, yes bool) error {
	const warning = "This deletes every post and follow of the key, and its profile, for good."
	if err := s.confirm(ctx, yes, warning); err != nil {
		return err
	}
	receipt, removal, err := s.withdraw(ctx, author, api.Purge{All: true})
	if err != nil {
		return err
	}
	receipt.State = removal.State
	return s.show(receipt, func() {
		if removal.State == api.Pending {
			fmt.Fprintf(s.out, "deleted %s; the removal of the profile is pending\n", count(receipt.Deleted, "post"))
			fmt.Fprintln(s.notes, keepsTrying)
		} else {
			fmt.Fprintf(s.out, "deleted %s and the profile\n", count(receipt.Deleted, "post"))
		}
	})
}

// withdraw deletes all of an author's posts, and then removes the profile.
func (s *session) withdraw(ctx context.Context, author api.Peer, request api.Purge) (posts api.PurgeReceipt, removal api.ProfileReceipt, err error) {
	if posts, err = s.purge(ctx, author, request); err != nil {
		return posts, removal, err
	}
	err = s.persist(ctx, func() (err error) {
		if removal, err = author.RemoveProfile(ctx, request.As); errors.Is(err, api.ErrConflict) {
			return fmt.Errorf("the profile stays: %s", err) //nolint:errorlint // a cancel is nothing to wait out
		}
		return err
	})
	return posts, removal, err
}

// persist repeats a step for as long as it only has to wait: for the rate, or for a write that is pending.
func (s *session) persist(ctx context.Context, step func() error) error {
	for told := false; ; told = true {
		err, pause := step(), leavePoll
		if limited, ok := errors.AsType[*api.RateLimitError](err); ok {
			pause = limited.RetryAfter
		} else if !errors.Is(err, api.ErrConflict) {
			return err
		}
		if !told {
			fmt.Fprintln(s.notes, "Waiting:", text.Printable(err.Error()))
		}
		if !async.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func importsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "imports", Short: "List the imports made on this peer", Args: cobra.NoArgs}
	return withPeer(cmd, func(ctx context.Context, s *session, _ []string) error {
		imports, err := s.peer.Imports(ctx)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"imports": imports}, func() {
			for _, one := range imports {
				fmt.Fprintln(s.out, text.Printable(fmt.Sprintf("%s  %s as %s", one.Name, count(one.Posts, "post"), one.As)))
			}
			if len(imports) == 0 {
				fmt.Fprintln(s.notes, "No imports.")
			} else {
				fmt.Fprintln(s.notes, "Take one back with 'murmur delete --import NAME --as IDENTITY'.")
			}
		})
	})
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/text"
)

func pendingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pending", Short: "List the posts, deletes and profiles that are not yet saved", Args: cobra.NoArgs}
	return withPeer(cmd, func(ctx context.Context, s *session, _ []string) error {
		writes, err := s.peer.Pending(ctx)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"pending": writes}, func() {
			for _, write := range writes {
				s.printPending(write)
			}
			if len(writes) == 0 {
				fmt.Fprintln(s.notes, "Nothing is pending.")
			} else {
				fmt.Fprintln(s.notes, keepsTrying, "Give one up with 'murmur cancel ID'.")
			}
		})
	})
}

func (s *session) printPending(write api.PendingWrite) {
	head := fmt.Sprintf("%s %s  as %s, since %s, waiting for the %s",
		write.Kind, write.ID, cmp.Or(write.As, byline(write.Key, "")), write.Since.Local().Format(time.DateTime), write.Waiting)
	if !write.Cancellable {
		head += ", too late to cancel"
	}
	fmt.Fprintln(s.out, text.Printable(head))
	body := write.Text
	switch p := write.Profile; {
	case write.Kind == api.PurgeWrite:
		body = fmt.Sprintf("%s: %s deleted so far", cmp.Or(write.Import, "All posts"), count(write.Deleted, "post"))
		if write.Waiting == api.ForConfirmation {
			body += "\nThis is from before a restart, and may have ended. If you still mean it, run 'murmur leave' or 'murmur delete' again. Then cancel it, if it is still listed."
		}
	case write.Waiting == api.ForConfirmation:
		body = strings.TrimSpace(body + "\nThis is from before a restore, and may have been cancelled. Delete the post again if you still mean to, or cancel this.")
	case p != nil && p.Username == "":
		body = "Remove the profile"
	case p != nil:
		body = strings.TrimSpace("@" + p.Username + " " + p.DisplayName + "\n" + p.Bio)
	}
	printIndented(s.out, body)
	fmt.Fprintln(s.out)
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID", Short: "Give up a pending post, delete or profile", Args: cobra.ExactArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		state, err := s.peer.Cancel(ctx, args[0])
		if err != nil {
			return err
		}
		return s.show(map[string]api.State{"state": state}, func() {
			if state == api.Pending {
				fmt.Fprintln(s.out, "pending delete of", text.Printable(args[0]))
				fmt.Fprintln(s.notes, "The post had partly gone out, so it has to be deleted.", keepsTrying)
			} else {
				fmt.Fprintln(s.out, "cancelled", text.Printable(args[0]))
			}
		})
	})
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func pendingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pending", Short: "List the writes that are not yet saved", Args: cobra.NoArgs}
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
	case p != nil && p.Username == "" && p.DisplayName == "" && p.Bio == "" && len(p.Payload) == 0:
		body = "Remove the profile"
	case p != nil:
		body = strings.TrimSpace("@" + p.Username + " " + p.DisplayName + "\n" + p.Bio)
	}
	printIndented(s.out, body)
	printLabels(s.out, write.Labels)
	if write.Held == api.ByVersion && write.Kind == api.EditWrite {
		printIndented(s.out, strings.ReplaceAll(heldEditNote, "ID", write.ID))
	} else if write.Held != "" {
		printIndented(s.out, holdNote(write.Held, write.ID))
	}
	fmt.Fprintln(s.out)
}

func holdNote(hold api.Hold, id string) string { return strings.ReplaceAll(holdNotes[hold], "ID", id) }

const heldEditNote = "Held: another device may have edited this post later, or imported it in the place of another.\n" +
	"To give the post this text, run 'murmur confirm ID'. To keep its text, cancel this."

var holdNotes = map[api.Hold]string{
	api.ByCopy: "Held: this is from before a restore or a restart, and may have been cancelled since.\n" +
		"If you still mean it, run 'murmur confirm ID'. If not, cancel it.",
	api.ByPurge: "Held: this identity's posts were deleted, or may have been, and this one may be from before that.\n" +
		"To publish it, run 'murmur confirm ID'. To drop it, cancel it.",
	api.ByFlag: "Held until enough replicas can tell whether this identity's posts were deleted meanwhile, " +
		"or its profile changed.\n" +
		"To publish it now, run 'murmur confirm ID'.",
	api.ByProfile: "Held: another device has changed the same field, or removed the profile.\n" +
		"To make this change on top of that, run 'murmur confirm ID'. To drop it, cancel it.",
	api.ByOffline: "Held: this did not reach the network, and has deleted nothing.\n" +
		"To delete the posts now, also any that were made since, run 'murmur confirm ID'. To keep them, cancel it.",
	api.ByClock: "Held: this device's clock was wrong when it dated the post. One that is dated ahead goes out then.\n" +
		"To publish it now, with a new id, run 'murmur confirm ID'. To drop it, cancel it.",
	api.ByLoss: "Held: this was saved, and the network has lost it, perhaps along with a delete of it.\n" +
		"To publish it again, run 'murmur confirm ID'. To leave it gone, cancel it.",
	api.ByVersion: "Held: this post may be a later edit of one that you deleted, and is still public.\n" +
		"To delete it too, run 'murmur confirm ID'. To keep it, run 'murmur cancel ID'.",
}

func confirmCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "confirm ID...", Short: "Let held writes go on", Args: cobra.MinimumNArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, ids []string) error {
		for _, id := range ids {
			state, err := s.peer.Confirm(ctx, id)
			if err == nil {
				err = s.show(map[string]api.State{"state": state}, func() { fmt.Fprintln(s.out, state, text.Printable(id)) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel ID", Short: "Give up a pending write", Args: cobra.ExactArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		state, err := s.peer.Cancel(ctx, args[0])
		if err != nil {
			return err
		}
		return s.show(map[string]api.State{"state": state}, func() {
			switch state {
			case api.Pending:
				fmt.Fprintln(s.out, "pending delete of", text.Printable(args[0]))
				fmt.Fprintln(s.notes, "The post had partly gone out, so it has to be deleted.", keepsTrying)
			case api.Recalled:
				fmt.Fprintln(s.out, "recalled", text.Printable(args[0]))
				fmt.Fprintln(s.notes, "This peer has stopped waiting. If the post ever comes, the network still deletes it.")
			default:
				fmt.Fprintln(s.out, "cancelled", text.Printable(args[0]))
			}
		})
	})
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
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
				s.printPending(ctx, write)
			}
			if len(writes) == 0 {
				fmt.Fprintln(s.notes, "Nothing is pending.")
			} else {
				fmt.Fprintln(s.notes, keepsTrying, "Give one up with 'murmur cancel ID'.")
			}
		})
	})
}

func (s *session) printPending(ctx context.Context, write api.PendingWrite) {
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
	if write.Held != "" {
		printIndented(s.out, holdNote(write.Held, write.ID))
		s.printUndecided(ctx, write.Undecided)
	}
	fmt.Fprintln(s.out)
}

func holdNote(hold api.Hold, id string) string { return strings.ReplaceAll(holdNotes[hold], "ID", id) }

var holdNotes = map[api.Hold]string{
	api.ByCopy: "Held: this is from before a restore or a restart, and may have been cancelled since.\n" +
		"If you still mean it, run 'murmur confirm ID'. If not, cancel it.",
	api.ByPurge: "Held: this identity's posts were deleted, and this one may be from before that.\n" +
		"To publish it, run 'murmur confirm ID'. To drop it, cancel it.",
	api.ByFlag: "Held until enough replicas can tell whether this identity's posts were deleted meanwhile.\n" +
		"To publish it now, run 'murmur confirm ID'.",
	api.ByProfile: "Held: another device has changed the same field, or removed the profile.\n" +
		"To make this change on top of that, run 'murmur confirm ID'. To drop it, cancel it.",
	api.ByPosts: "Held: the posts below are from other devices, and may be newer than this. They are still public.\n" +
		"To delete them, run 'murmur confirm ID'. To keep them, run 'murmur cancel ID'.",
}

// undecidedShown bounds the posts whose texts are fetched.
const undecidedShown = 20

func (s *session) printUndecided(ctx context.Context, ids []string) {
	if older := len(ids) - undecidedShown; older > 0 {
		printIndented(s.out, fmt.Sprintf("%s, which --json lists, and:", count(older, "older post")))
		ids = ids[older:]
	}
	lines := slices.Clone(ids)
	var fetches sync.WaitGroup
	for i, id := range ids {
		fetches.Go(func() {
			if answer, _ := s.peer.Post(ctx, id); len(answer.Results) > 0 { // or else the id must do
				post := answer.Results[0]
				lines[i] = fmt.Sprintf("%s  %s\n%s", id, post.Time.Local().Format(time.DateTime), post.Text)
			}
		})
	}
	fetches.Wait()
	for _, line := range lines {
		printIndented(s.out, "- "+strings.ReplaceAll(line, "\n", "\n  "))
	}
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
	cmd := &cobra.Command{Use: "cancel ID", Short: "Give up a pending post, delete or profile", Args: cobra.ExactArgs(1)}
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

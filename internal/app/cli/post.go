package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/text"
)

// maxInputBytes is well beyond any post or secret on standard input.
const maxInputBytes = 32 << 10

const keepsTrying = "Your peer keeps trying, also after a restart."

func postCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "post TEXT...",
		Short: "Publish a post",
		Long:  fmt.Sprintf("Publish a post of up to %d characters. With - as TEXT it is read from standard input.", text.MaxPostChars),
		Example: `  murmur post "The ferry runs again #storm"
  murmur post --as work - < announcement.txt
  murmur post --label reply:ID --label lang:en "Which pier?"`,
	}
	labels := cmd.Flags().StringArray("label", nil,
		"add a `label`: reply:ID, root:ID, quote:ID, to:KEY, lang:TAG or has:WORD. With one, TEXT may be left out")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(*labels) > 0 {
			return nil
		}
		return cobra.MinimumNArgs(1)(cmd, args)
	}
	asTyped := cmd.Flags().Bool("only-labels-given", false,
		"add no labels for the thread of a reply, or for each @name. --time and --request-id imply it")
	as := asFlag(cmd)
	date := cmd.Flags().String("time", "", "date the post in the past, with an RFC 3339 `time` or YYYY-MM-DD")
	payloadOf := payloadFlags(cmd)
	requestID := cmd.Flags().String("request-id", "", "any `string`; running the command again with it makes no second post")
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, args []string) (err error) {
		draft := api.Draft{Text: strings.Join(args, " "), As: *as, RequestID: *requestID}
		for _, list := range *labels { // StringSlice would drop an empty one, and all after a line's end
			draft.Labels = append(draft.Labels, strings.Split(list, ",")...)
		}
		if draft.Time, err = parseTime(*date); err != nil {
			return err
		}
		if payload, err := payloadOf(ctx); err != nil {
			return err
		} else if payload != nil {
			draft.Payload = *payload
		}
		if draft.Text == "-" {
			if draft.Text, err = s.readInput(ctx); err != nil {
				return err
			}
		}
		// A repeat must make the same post, whatever a lookup finds by then.
		if !*asTyped && draft.Time.IsZero() && draft.RequestID == "" {
			if draft.Labels, err = s.labelsFor(ctx, draft); err != nil {
				return fmt.Errorf("refused: %w", err)
			}
		}
		receipt, err := author.Publish(ctx, draft)
		if err != nil {
			return fmt.Errorf("%s: %w", failedWrite(err), err)
		}
		return s.showReceipt(receipt)
	})
}

func (s *session) labelsFor(ctx context.Context, draft api.Draft) ([]string, error) {
	labelling, err := api.LabelsFor(ctx, s.peer, draft)
	for _, source := range labelling.Unresolved {
		missed := "to:me may miss this post"
		if strings.HasPrefix(source, "reply:") {
			missed = "this post may be missing from its thread"
		}
		fmt.Fprintf(s.notes, "%s could not be looked up in full, so %s.\n", text.Printable(source), missed)
	}
	return labelling.Labels, err
}

// failedWrite says "refused" only when the post is sure never to appear.
func failedWrite(err error) string {
	if code := exitCode(err); code == exitRateLimited || code == exitUsage || errors.Is(err, api.ErrNotFound) {
		return "refused"
	}
	return "not confirmed"
}

func receiptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "receipt ID", Short: "Show whether a post made on this peer is saved", Args: cobra.ExactArgs(1)}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		receipt, err := s.peer.Receipt(ctx, args[0])
		if err != nil {
			return err
		}
		return s.showReceipt(receipt)
	})
}

func (s *session) showReceipt(receipt api.Receipt) error {
	return s.show(receipt, func() {
		id := text.Printable(receipt.ID)
		fmt.Fprintln(s.out, text.Printable(string(receipt.State)), id)
		var shards []string
		for _, shard := range receipt.Shards {
			shards = append(shards, fmt.Sprintf("%s %d/%d", text.Printable(shard.Term), len(shard.Acked), cmp.Or(len(shard.Replicas), ring.Replicas)))
		}
		if shards != nil {
			fmt.Fprintf(s.notes, "Replicas that have it: %s.\n", strings.Join(shards, ", "))
		}
		switch {
		case receipt.Held != "":
			fmt.Fprintln(s.notes, holdNote(receipt.Held, id))
		case receipt.State == api.Pending:
			fmt.Fprintf(s.notes, "It is saved once %d replicas of each word have it. %s\nCheck with 'murmur receipt %s', or 'murmur pending'.\n", ring.Quorum, keepsTrying, id)
		case receipt.State == api.Refused:
			fmt.Fprintln(s.notes, "It was over this identity's rate and will never appear. Post it again later.")
		}
	})
}

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete {ID | --all | --import NAME}",
		Short: "Delete one of your posts, from any of your devices, or many",
		Args:  cobra.MaximumNArgs(1),
	}
	as, yes := asFlag(cmd), yesFlag(cmd)
	var many api.Purge
	cmd.Flags().BoolVar(&many.All, "all", false, "delete every post and follow of the identity")
	cmd.Flags().StringVar(&many.Import, "import", "", "delete the posts of the import with this `name`; see 'murmur imports'")
	cmd.MarkFlagsMutuallyExclusive("all", "import")
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, args []string) error {
		if many.As = *as; (many.Check() == nil) == (len(args) == 1) {
			return api.Errorf(api.ErrInvalid, "give one of a post's id, --all and --import\nUsage: %s", cmd.UseLine())
		}
		if len(args) == 0 {
			return s.deleteMany(ctx, author, many, *yes)
		}
		state, err := author.Delete(ctx, args[0], *as)
		if err != nil {
			return err
		}
		return s.showChange(args[0], state, "delete", "deleted")
	})
}

// showChange prints the outcome of an edit or a delete of a post.
func (s *session) showChange(id string, state api.State, change, done string) error {
	return s.show(map[string]api.State{"state": state}, func() {
		if state == api.Pending {
			fmt.Fprintln(s.out, "pending", change, "of", text.Printable(id))
			fmt.Fprintln(s.notes, keepsTrying)
		} else {
			fmt.Fprintln(s.out, done, text.Printable(id))
		}
	})
}

func asFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("as", api.DefaultIdentity, "the `name` of the local identity to use")
}

func parseTime(s string) (time.Time, error) {
	if s == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, s); err == nil {
			return t, nil
		}
	}
	return time.Time{}, api.Errorf(api.ErrInvalid, "--time must look like 2026-01-31 or 2026-01-31T09:30:00Z")
}

// readInput returns standard input without the byte-order mark and last line break that editors add.
func (s *session) readInput(ctx context.Context) (string, error) {
	data, err := awaitInput(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(s.in, maxInputBytes+1)) })
	if len(data) > maxInputBytes {
		return "", api.Errorf(api.ErrInvalid, "the input is too long")
	}
	return strings.TrimRight(strings.TrimPrefix(string(data), "\ufeff"), "\r\n"), err
}

package cli

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func peersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "peers",
		Short: "List the members that this peer knows, and those that it misses",
		Args:  cobra.NoArgs,
	}
	return withPeer(cmd, func(ctx context.Context, s *session, _ []string) error {
		members, err := s.peer.Peers(ctx)
		if err != nil {
			return err
		}
		return s.show(map[string]any{"peers": members}, func() { s.printMembers(members) })
	})
}

// printMembers ends with the missing, where a long list leaves them in sight.
func (s *session) printMembers(members []api.Member) {
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	for _, presence := range []api.Presence{api.MemberPresent, api.MemberRetired, api.MemberRetiring, api.MemberMissing} {
		for _, m := range members {
			if m.Presence == presence {
				state := strings.TrimSpace(string(presence) + "\t" + strings.Join(strings.Fields(text.Printable(m.Version)), " "))
				fmt.Fprintf(table, "%s\t%s\t%s\n", text.Printable(m.Peer), text.Printable(m.Address), state)
			}
		}
	}
	_ = table.Flush() // the session's writer keeps the error
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire PEER...",
		Short: "Give your word that some members are gone for good",
		Long: `Give your word that some members are gone for good, so that the rest go on without them.
PEER is an address or a key from 'murmur peers', or the first 8 digits of the key.

It takes effect once most of the storing peers that are left have been told. If those
are no majority of the network, each of them must be told of every member that it misses.

Never do so while these members, or any others, may be running out of your reach. Both
sides would go on, and each would lack the other's posts without saying so.`,
		Args: cobra.MinimumNArgs(1),
	}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.peer.Retire(ctx, args); err != nil {
			return err
		}
		return s.show(map[string]any{"peers": args}, func() {
			fmt.Fprintln(s.out, "retiring", count(len(args), "member"))
			fmt.Fprintln(s.notes, "Tell the other storing peers too. 'murmur peers' shows when it has taken effect.")
		})
	})
}

func acceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "Accept that posts may have been lost with missing members",
		Long: `Accept that posts may have been lost with the members that are missing now.

Answers that reach back to such a loss are partial until enough of those members return.
Once it is accepted they still name its date, but are no longer partial, and nothing
waits for those members. If they return after all, their posts are found again.

Run it on each storing peer whose 'murmur status' reports posts_lost or replicas_lost, and
after 'murmur retire' if it asks for that. A range needs three of its five replicas told.`,
		Args: cobra.NoArgs,
	}
	return withPeer(cmd, func(ctx context.Context, s *session, _ []string) error {
		if err := s.peer.AcceptLoss(ctx); err != nil {
			return err
		}
		return s.show(struct{}{}, func() {
			fmt.Fprintln(s.out, "accepted")
			fmt.Fprintln(s.notes, "Tell the other storing peers too. 'murmur status' shows when it has taken effect.")
		})
	})
}

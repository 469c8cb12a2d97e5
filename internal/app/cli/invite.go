package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/net/invitation"
)

// maxPastedBytes holds a long message around an invitation.
const maxPastedBytes = 64 << 10

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite [HOST:PORT...]",
		Short: "Print an invitation to this network, for 'murmur node --join'",
		Long: `Print an invitation to this network, for 'murmur node --join'.

It holds the network's id and the addresses of up to five members, or those that
you name. To a closed network it lets anyone in for 30 days.`,
	}
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		made, err := s.peer.Invite(ctx, args...)
		if err != nil {
			return err
		}
		return s.show(made, func() {
			fmt.Fprintln(s.out, made.Text)
			fmt.Fprintln(s.notes, "The new peer must reach one of:", text.Printable(strings.Join(made.Addresses, ", ")))
			if made.Closed {
				fmt.Fprintln(s.notes, "Send it privately. It lets anyone in for 30 days, and cannot be taken back.")
			}
		})
	})
}

// readJoin turns the values of --join into addresses and invitations.
func readJoin(ctx context.Context, values []string, stdin io.Reader) (join []string, err error) {
	for _, value := range values {
		if value == "-" {
			pasted, err := awaitInput(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(stdin, maxPastedBytes)) })
			if err != nil {
				return nil, err
			}
			if value = string(pasted); !invitation.In(value) {
				return nil, api.Errorf(api.ErrInvalid, "--join - found no invitation on standard input")
			}
			join = append(join, value)
		} else if value != "" {
			join = append(join, invitation.Split(value)...)
		}
	}
	return join, nil
}

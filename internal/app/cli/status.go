package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show how the peer is doing, what is wrong and what to do", Args: cobra.NoArgs}
	return withPeer(cmd, func(ctx context.Context, s *session, _ []string) error {
		status, err := s.peer.Status(ctx)
		if err != nil {
			return err
		}
		if err := s.show(status, func() { printStatus(s.out, status) }); err != nil || status.Ready {
			return err
		}
		return shownError{api.Errorf(api.ErrUnavailable, "the peer is not ready")}
	})
}

func printStatus(out io.Writer, status api.Status) {
	row := func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-9s %s\n", label, text.Printable(fmt.Sprintf(format, args...)))
	}
	readiness := "not ready to search or publish"
	if status.Ready {
		readiness = "ready"
	}
	row("State", "%s, %s", readiness, status.Role)
	if sent := status.BytesSent; status.Peer != "" { // a new peer has no key until it has joined
		row("Peer", "%s", status.Peer)
		closed := ""
		if status.Closed {
			closed = ", closed"
		}
		row("Network", "%s (rate %s, work %d bits%s)", status.Network, status.Rate, status.Work, closed)
		if status.Role != api.Client {
			row("Nearby", "%s", count(status.Neighbours, "storing peer"))
		}
		row("Store", "%s in %s, %s not yet saved, its own or for others", count(status.Postings, "posting"), formatBytes(status.StoreBytes), count(status.Outbox, "write"))
		row("Sent", "search %s, publish %s, repair %s, membership %s",
			formatBytes(sent.Search), formatBytes(sent.Publish), formatBytes(sent.Repair), formatBytes(sent.Membership))
		row("Dropped", "%s", count(int(status.Dropped), "packet"))
	}
	if len(status.Problems) == 0 {
		row("Problems", "none")
	}
	for _, problem := range status.Problems {
		fmt.Fprintln(out)
		row("Problem", "%s", problem.Message)
		row("To do", "%s", problem.Advice)
	}
}

func pageCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "page", Short: "Print the address of the peer's web page, with its token", Args: cobra.NoArgs}
	return withPeer(cmd, func(_ context.Context, s *session, _ []string) error {
		return s.show(map[string]string{"url": s.peer.PageURL()}, func() { fmt.Fprintln(s.out, s.peer.PageURL()) })
	})
}

package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print all your posts and follows, as JSON lines that 'murmur import' reads",
		Long: `Print all your saved posts and follows, from whichever device, as JSON lines that
'murmur import' reads. Each has its signature. Your secret is not among them:
see 'murmur identity export'.`,
		Example: "  murmur export > posts.jsonl",
		Args:    cobra.NoArgs,
	}
	as := asFlag(cmd)
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, _ []string) error {
		// First, since a post leaves the outbox for the network.
		pending, err := s.pendingPostsOf(ctx, author, *as)
		if err != nil {
			return err
		}
		out := bufio.NewWriter(s.out)
		var posts, follows int
		err = api.EachExported(ctx, author, *as, func(post api.Post) error {
			if posting.SetOf(post.Text, post.Labels) == "" {
				posts++
			} else {
				follows += len(keyset.Record{Payload: post.Payload}.Keys())
			}
			return api.WriteExported(out, post)
		})
		if err = errors.Join(err, out.Flush()); err != nil {
			return shownError{fmt.Errorf("stopped after %s: %w", count(posts, "post"), err)}
		}
		fmt.Fprintf(s.notes, "Exported %s.\n", countRecords(posts+follows, follows))
		if pending > 0 {
			fmt.Fprintf(s.notes, "It may lack %s not yet saved; see 'murmur pending'.\n", count(pending, "post"))
		}
		return nil
	})
}

func (s *session) pendingPostsOf(ctx context.Context, author api.Peer, as string) (posts int, err error) {
	identities, err := author.Identities(ctx)
	if err != nil {
		return 0, err
	}
	key := keyAmong(identities, cmp.Or(as, api.DefaultIdentity))
	writes, err := s.peer.Pending(ctx)
	for _, write := range writes {
		if write.Kind == api.PostWrite && write.Key == key {
			posts++
		}
	}
	return posts, err
}

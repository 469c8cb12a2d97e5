package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func profileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "profile [KEY]",
		Short: "Show a profile, or change your own",
		Long:  "Show your profile, or that of KEY. With flags, change those fields of yours and keep the others.",
		Example: `  murmur profile --username tidepool --bio "Mostly crabs."
  murmur profile`,
		Args: cobra.MaximumNArgs(1),
	}
	as := asFlag(cmd)
	cmd.Flags().String("username", "", "the `name` that people search for; it need not be unique")
	cmd.Flags().String("display-name", "", "a `name` in any form")
	cmd.Flags().String("bio", "", "some `text` about you")
	remove := cmd.Flags().Bool("remove", false, "remove your profile, so that no search for people finds you")
	payloadOf := payloadFlags(cmd)
	return withAuthor(cmd, func(ctx context.Context, s *session, author api.Peer, args []string) error {
		given := func(flag string) *string {
			if !cmd.Flags().Changed(flag) {
				return nil
			}
			return new(cmd.Flag(flag).Value.String())
		}
		payload, err := payloadOf(ctx)
		if err != nil {
			return err
		}
		change := api.ProfileChange{
			Username: given("username"), DisplayName: given("display-name"), Bio: given("bio"), Payload: payload, As: *as, Remove: *remove,
		}
		if change == (api.ProfileChange{As: *as, Remove: true}) && len(args) == 0 {
			return s.removeProfile(ctx, author, *as)
		}
		if change != (api.ProfileChange{As: *as}) {
			if len(args) > 0 {
				return api.Errorf(api.ErrInvalid, "you can change only your own profile: leave out KEY, and choose an identity with --as")
			}
			return s.changeProfile(ctx, author, change)
		}
		if len(args) > 0 {
			answer, err := s.peer.Profile(ctx, args[0])
			if err != nil {
				return adviseOnKey(err)
			}
			return showAnswer(s, answer, s.printProfiles)
		}
		answer, err := ownProfile(ctx, author, *as)
		if err != nil {
			return err
		}
		if _, gap := answer.Gap(); len(answer.Results) == 0 && !answer.Partial && gap == "" && !s.json {
			fmt.Fprintln(s.notes, "You have no profile yet. Make one with 'murmur profile --username NAME'.")
			return nil
		}
		return showAnswer(s, answer, s.printProfiles)
	})
}

func ownProfile(ctx context.Context, peer api.Peer, as string) (api.Answer[api.Profile], error) {
	none := api.Answer[api.Profile]{Results: []api.Profile{}, Shards: []api.ShardAnswer{}}
	identities, err := peer.Identities(ctx)
	if err != nil {
		return none, err
	}
	if key := keyAmong(identities, as); key != "" {
		return peer.Profile(ctx, key)
	}
	if as != api.DefaultIdentity { // which is made on first use
		return none, api.Errorf(api.ErrNotFound, "no identity is named %q; see 'murmur identity'", as)
	}
	return none, nil
}

func (s *session) changeProfile(ctx context.Context, author api.Peer, change api.ProfileChange) error {
	receipt, err := author.ChangeProfile(ctx, change)
	if err != nil {
		return fmt.Errorf("%s: %w", failedWrite(err), err)
	}
	var username string
	if change.Username != nil {
		username = *change.Username
	}
	return s.show(receipt, func() {
		fmt.Fprintln(s.out, text.Printable(string(receipt.State)), byline(receipt.Key, username))
		if receipt.State == api.Pending {
			fmt.Fprintln(s.notes, keepsTrying)
		}
	})
}

package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/text"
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
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		changes := map[string]string{}
		cmd.Flags().Visit(func(flag *pflag.Flag) {
			if slices.Contains(profileFields, flag.Name) {
				changes[flag.Name] = flag.Value.String()
			}
		})
		if len(changes) > 0 {
			if len(args) > 0 {
				return api.Errorf(api.ErrInvalid, "you can change only your own profile: leave out KEY, and choose an identity with --as")
			}
			return s.changeProfile(ctx, *as, changes)
		}
		if len(args) > 0 {
			answer, err := s.peer.Profile(ctx, args[0])
			if err != nil {
				return adviseOnKey(err)
			}
			return showAnswer(s, answer, s.printProfiles)
		}
		answer, err := s.ownProfile(ctx, *as)
		if err != nil {
			return err
		}
		if len(answer.Results) == 0 && !answer.Partial && !s.json {
			fmt.Fprintln(s.notes, "You have no profile yet. Make one with 'murmur profile --username NAME'.")
			return nil
		}
		return showAnswer(s, answer, s.printProfiles)
	})
}

var profileFields = []string{"username", "display-name", "bio"}

func (s *session) ownProfile(ctx context.Context, as string) (api.Answer[api.Profile], error) {
	none := api.Answer[api.Profile]{Results: []api.Profile{}, Shards: []api.ShardAnswer{}}
	identities, err := s.peer.Identities(ctx)
	if err != nil {
		return none, err
	}
	for _, identity := range identities {
		if identity.Name == as {
			return s.peer.Profile(ctx, identity.Key)
		}
	}
	if as != api.DefaultIdentity { // which is made on first use
		return none, api.Errorf(api.ErrNotFound, "no identity is named %q; see 'murmur identity'", as)
	}
	return none, nil
}

func (s *session) changeProfile(ctx context.Context, as string, changes map[string]string) error {
	fields := map[string]string{}
	// An update replaces the whole profile, so the fields to keep have to be read first.
	if len(changes) < len(profileFields) {
		answer, err := s.ownProfile(ctx, as)
		if err != nil {
			return err
		}
		if answer.Partial && len(answer.Results) == 0 {
			return api.Errorf(api.ErrUnavailable, "could not read your profile, to keep its other fields\n"+
				"Try again, or give all of --username, --display-name and --bio")
		}
		for _, old := range answer.Results {
			fields = map[string]string{"username": old.Username, "display-name": old.DisplayName, "bio": old.Bio}
		}
	}
	for field, value := range changes {
		fields[field] = value
	}
	draft := api.ProfileDraft{Username: fields["username"], DisplayName: fields["display-name"], Bio: fields["bio"], As: as}
	if draft.Username == "" {
		return api.Errorf(api.ErrInvalid, "a profile needs a --username")
	}
	receipt, err := s.peer.SetProfile(ctx, draft)
	if err != nil {
		return fmt.Errorf("%s: %w", failedWrite(err), err)
	}
	return s.show(receipt, func() {
		fmt.Fprintln(s.out, text.Printable(string(receipt.State)), byline(receipt.Key, draft.Username))
		if receipt.State == api.Pending {
			fmt.Fprintln(s.notes, keepsTrying)
		}
	})
}

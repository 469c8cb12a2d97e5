package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func identityCommand() *cobra.Command {
	cmd := withPeer(&cobra.Command{
		Use:   "identity",
		Short: "List, create, export, import and remove your signing keys",
		Example: `  murmur identity create work
  murmur identity export work > work.secret
  murmur identity import work < work.secret    # on another device`,
		Args: cobra.NoArgs,
	}, listIdentities)
	cmd.AddCommand(
		withPeer(&cobra.Command{Use: "list", Short: "List the identities on this peer", Args: cobra.NoArgs}, listIdentities),
		withPeer(&cobra.Command{Use: "create NAME", Short: "Make a new key", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, s *session, args []string) error { return s.addIdentity(ctx, args[0], "") }),
		withPeer(&cobra.Command{Use: "export [NAME]", Short: "Print an identity's secret", Args: cobra.MaximumNArgs(1)}, exportIdentity),
		withPeer(&cobra.Command{Use: "import NAME", Short: "Add an identity whose secret is on standard input", Args: cobra.ExactArgs(1)}, importIdentity),
		removeIdentityCommand(),
	)
	return cmd
}

func listIdentities(ctx context.Context, s *session, _ []string) error {
	identities, err := s.peer.Identities(ctx)
	if err != nil {
		return err
	}
	return s.show(map[string]any{"identities": identities}, func() {
		for _, identity := range identities {
			s.printIdentity(identity)
		}
		if len(identities) == 0 {
			fmt.Fprintln(s.notes, "No identities yet. Your first post makes one, and so does 'murmur identity create NAME'.")
		}
	})
}

func (s *session) printIdentity(identity api.Identity) {
	fmt.Fprintf(s.out, "%s %s  key %s\n", text.Printable(identity.Name), byline(identity.Key, ""), text.Printable(identity.Key))
}

func (s *session) addIdentity(ctx context.Context, name, secret string) error {
	identity, err := s.peer.CreateIdentity(ctx, name, secret)
	if err != nil {
		return err
	}
	return s.show(identity, func() { s.printIdentity(identity) })
}

func exportIdentity(ctx context.Context, s *session, args []string) error {
	// The peer would make a default identity, whose secret is no backup of anything.
	name := cmp.Or(strings.Join(args, ""), api.DefaultIdentity)
	if key, err := s.keyOf(ctx, name); err != nil || key == "" {
		return cmp.Or(err, api.Errorf(api.ErrNotFound, "this peer has no identity named %q; see 'murmur identity'", name))
	}
	secret, err := s.peer.Secret(ctx, name)
	if err != nil {
		return err
	}
	return s.show(map[string]string{"secret": secret}, func() {
		fmt.Fprintln(s.out, text.Printable(secret))
		fmt.Fprintln(s.notes, "Whoever has this secret can post and delete as you. It cannot be revoked.")
	})
}

// importIdentity takes no argument for the secret, which would show in process lists and shell history.
func importIdentity(ctx context.Context, s *session, args []string) error {
	secret, err := s.readInput(ctx)
	if err != nil {
		return err
	}
	if secret = strings.TrimSpace(secret); secret == "" {
		return api.Errorf(api.ErrInvalid, "standard input holds no secret; get one with 'murmur identity export'")
	}
	return s.addIdentity(ctx, args[0], secret)
}

// keyAmong returns the key of the identity that --as stands for, by its name or else its key, or "".
func keyAmong(identities []api.Identity, as string) (key string) {
	for _, identity := range identities {
		if identity.Name == as {
			return identity.Key
		}
		if strings.EqualFold(identity.Key, as) {
			key = identity.Key
		}
	}
	return key
}

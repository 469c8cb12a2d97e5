package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
)

// An authorCommand acts as somebody. With --key, author signs in this process.
type authorCommand func(ctx context.Context, s *session, author api.Peer, args []string) error

const newIdentityNote = `This made your identity, %s. Save its secret with 'murmur identity export > FILE'.
If you have one on another device, add it with 'murmur identity import NAME < FILE' and use --as NAME.
`

// withAuthor is withKey for a command that may write. It says so if the peer has made its default identity for that.
func withAuthor(cmd *cobra.Command, run authorCommand) *cobra.Command {
	return withKey(cmd, func(ctx context.Context, s *session, author api.Peer, args []string) error {
		if before, err := s.keyOf(ctx, api.DefaultIdentity); err == nil && before == "" {
			defer func() {
				if key, _ := s.keyOf(ctx, api.DefaultIdentity); key != "" {
					fmt.Fprintf(s.notes, newIdentityNote, byline(key, ""))
				}
			}()
		}
		return run(ctx, s, author, args)
	})
}

// withKey is withPeer with the flag --key.
func withKey(cmd *cobra.Command, run authorCommand) *cobra.Command {
	path := cmd.Flags().String("key", "", "act as the Ed25519 key in this PEM `file`, which the peer never sees")
	cmd.MarkFlagsMutuallyExclusive("key", "as")
	return withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		if !cmd.Flags().Changed("key") {
			return run(ctx, s, s.peer, args)
		}
		key, err := awaitInput(ctx, func() (ed25519.PrivateKey, error) { return readKey(*path) })
		if err != nil {
			return err
		}
		author, err := api.WithSigner(s.peer, key)
		if err != nil {
			return err
		}
		return run(ctx, s, author, args)
	})
}

// withViewer is withKey for a search, in which a mistyped --as would show all whom the identity has muted.
func withViewer(cmd *cobra.Command, run authorCommand) *cobra.Command {
	return withKey(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
		if flag := cmd.Flag("as"); flag.Changed {
			if _, err := me.Mutes(ctx, flag.Value.String()); err != nil {
				return err
			}
		}
		return run(ctx, s, me, args)
	})
}

func readKey(path string) (ed25519.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "--key: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxInputBytes))
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "--key: %w", err)
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // nil if it is something else
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, api.Errorf(api.ErrInvalid, "%s holds no unencrypted Ed25519 key in PKCS #8, such as 'openssl genpkey -algorithm ed25519' makes", path)
}

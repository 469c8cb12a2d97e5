package cli

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
)

// withAuthor is withPeer for a command that acts as somebody. With --key, author signs in this process.
func withAuthor(cmd *cobra.Command, run func(ctx context.Context, s *session, author api.Peer, args []string) error) *cobra.Command {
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

// withViewer is withAuthor for a search, in which a mistyped --as would show all whom the identity has muted.
func withViewer(cmd *cobra.Command, run func(context.Context, *session, api.Peer, []string) error) *cobra.Command {
	return withAuthor(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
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

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/httpapi"
)

const (
	dirVariable   = "MURMUR_DIR"
	tokenVariable = "MURMUR_TOKEN"

	// probeTimeout is how long a peer gets to show that it is running.
	probeTimeout = 5 * time.Second
)

// session is one command's line to a running peer and to its user.
type session struct {
	peer *httpapi.Client
	in   io.Reader
	// out takes the results, and notes what is said about them, so that pipes get results alone.
	out, notes io.Writer
	json       bool
}

// withPeer gives cmd the flags that find a running peer, and makes run its action.
func withPeer(cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	dir := flags.String("dir", "", "the running peer's `folder` (default: $"+dirVariable+", your own peer, or that of 'murmur up')")
	address := flags.String("api", "", "reach the peer at `HOST:PORT`, with the token in $"+tokenVariable+" or in its folder")
	asJSON := flags.Bool("json", false, "print JSON, as the HTTP API gives it")
	_ = cmd.MarkFlagDirname("dir") // fails only for an unknown flag
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		peer, err := findPeer(cmd.Context(), *dir, *address)
		if err != nil {
			return err
		}
		defer peer.Close()
		return run(cmd.Context(), &session{peer, cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr(), *asJSON}, args)
	}
	return cmd
}

// show prints value as JSON if that was asked for, and otherwise calls forPeople.
func (s *session) show(value any, forPeople func()) error {
	if s.json {
		return printJSON(s.out, value)
	}
	forPeople()
	return nil
}

func findPeer(ctx context.Context, dir, address string) (*httpapi.Client, error) {
	if address != "" {
		token, err := findToken(dir)
		return httpapi.NewClient(address, token), err
	}
	if dir == "" {
		dir = os.Getenv(dirVariable)
	}
	if dir != "" {
		peer, err := probe(ctx, dir)
		if errors.Is(err, httpapi.ErrUnreachable) {
			err = fmt.Errorf("%w\nStart it with 'murmur node --dir %s'", err, dir)
		}
		return peer, err
	}
	for _, usual := range []func() (string, error){ownDir, upDir} {
		if dir, err := usual(); err == nil {
			if peer, err := probe(ctx, dir); err == nil {
				return peer, nil
			}
		}
	}
	return nil, api.Errorf(httpapi.ErrUnreachable, "no running peer found\n"+
		"Start one with 'murmur up' or 'murmur node', or name its folder with --dir or $"+dirVariable)
}

func findToken(dir string) (token string, err error) {
	if token = os.Getenv(tokenVariable); token != "" {
		return token, nil
	}
	if dir, err = peerDir(dir); err == nil {
		token, err = httpapi.ReadLine(dir, httpapi.TokenFile)
	}
	if err != nil {
		return "", fmt.Errorf("--api needs the peer's token, in $%s or in its --dir: %w", tokenVariable, err)
	}
	return token, nil
}

// probe returns a client for the peer on dir if it answers. A crash leaves its address behind.
func probe(ctx context.Context, dir string) (*httpapi.Client, error) {
	peer, err := httpapi.Dial(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err = peer.Status(ctx); errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w at %s within %v", httpapi.ErrUnreachable, peer.Address(), probeTimeout)
	}
	if err != nil {
		peer.Close()
		return nil, err
	}
	return peer, nil
}

func isRunning(ctx context.Context, dir string) bool {
	peer, err := probe(ctx, dir)
	if err == nil {
		peer.Close()
	}
	return err == nil
}

// peerDir applies the defaults of --dir.
func peerDir(flag string) (string, error) {
	if flag != "" {
		return flag, nil
	}
	if dir := os.Getenv(dirVariable); dir != "" {
		return dir, nil
	}
	return ownDir()
}

// ownDir is the folder of a member's own peer.
func ownDir() (string, error) { return under(os.UserConfigDir, "murmur") }

// upDir is where `murmur up` leaves its address and token.
func upDir() (string, error) { return under(os.UserCacheDir, "murmur-up") }

func under(base func() (string, error), name string) (string, error) {
	dir, err := base()
	if err != nil {
		return "", fmt.Errorf("name a folder with --dir: %w", err)
	}
	return filepath.Join(dir, name), nil
}

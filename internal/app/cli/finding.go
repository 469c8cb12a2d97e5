package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	dirVariable   = "MURMUR_DIR"
	tokenVariable = "MURMUR_TOKEN"

	// probeTimeout is how long a peer gets to show that it is running.
	probeTimeout = 5 * time.Second
)

var (
	errStalled = errors.New("stalled")
	errNoPeer  = api.Errorf(httpapi.ErrUnreachable, "no running peer found\n"+
		"Start one with 'murmur up' or 'murmur node', or name its folder with --dir or $"+dirVariable)
)

func findPeer(ctx context.Context, dir, address string, notes io.Writer) (*httpapi.Client, error) {
	if address != "" {
		peer, err := peerAt(dir, address)
		if err != nil {
			return nil, err
		}
		return ifAnswering(ctx, peer)
	}
	if dir == "" {
		dir = os.Getenv(dirVariable)
	}
	if dir == "" {
		return usualPeer(ctx, notes)
	}
	peer, err := probe(ctx, dir)
	if httpapi.IsStopped(err) {
		err = fmt.Errorf("%w\nStart it with 'murmur node --dir %s'", err, dir)
	}
	return peer, err
}

// usualPeer turns to `murmur up` only if the member's own peer surely does not run: that is another network.
func usualPeer(ctx context.Context, notes io.Writer) (*httpapi.Client, error) {
	own, err := ownDir()
	if err == nil {
		if peer, err := probe(ctx, own); !httpapi.IsStopped(err) {
			return peer, err
		}
	}
	up, err := upDir()
	if err != nil {
		return nil, errNoPeer
	}
	peer, err := probe(ctx, up)
	if httpapi.IsStopped(err) {
		return nil, errNoPeer
	}
	if token, _ := httpapi.ReadLine(own, httpapi.TokenFile); token != "" && err == nil {
		fmt.Fprintln(notes, "Your own peer is not running, so this uses the network of 'murmur up'.")
	}
	return peer, err
}

func peerAt(dir, address string) (peer *httpapi.Client, err error) {
	if token := strings.TrimSpace(os.Getenv(tokenVariable)); token != "" {
		return httpapi.DialWith(address, token, "$"+tokenVariable), nil
	}
	if dir, err = peerDir(dir); err == nil {
		peer, err = httpapi.DialAt(dir, address)
	}
	if err != nil {
		return nil, fmt.Errorf("--api needs the peer's token, in $%s or in its --dir: %w", tokenVariable, err)
	}
	return peer, nil
}

// probe returns a client for the peer on dir if it answers. A crash leaves its address behind.
func probe(ctx context.Context, dir string) (*httpapi.Client, error) {
	peer, err := httpapi.Dial(dir)
	if httpapi.IsStopped(err) && store.IsHeld(filepath.Join(dir, "store.db")) {
		return nil, api.Errorf(httpapi.ErrUnreachable, "the peer on %s has no API just now\n"+
			"It is starting, or runs on after its signal until the others can spare it, or is part of an app", dir)
	}
	if err != nil {
		return nil, err
	}
	return ifAnswering(ctx, peer)
}

// ifAnswering returns peer if it answers in time, and otherwise closes it.
func ifAnswering(ctx context.Context, peer *httpapi.Client) (*httpapi.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := peer.Status(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = api.Errorf(errors.Join(httpapi.ErrUnreachable, errStalled), "%v at %s within %v", httpapi.ErrUnreachable, peer.Address(), probeTimeout)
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
	return err == nil || errors.Is(err, errStalled)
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

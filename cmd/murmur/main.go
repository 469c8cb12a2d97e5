// Murmur runs a peer of the Murmur search network, and posts and searches through one.
// See `murmur --help`.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/murmur-search/murmur/internal/app/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal the default is back, so a second one ends a slow stop at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

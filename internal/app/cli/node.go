package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/node"
)

const (
	defaultListen = ":7707"
	defaultAPI    = "127.0.0.1:7708"
)

type nodeFlags struct {
	config              murmur.Config
	api                 string
	work                int
	maxDisk, maxUpload  *quantity
	logFormat, logLevel string
	lifeline            bool
}

func nodeCommand() *cobra.Command {
	f := nodeFlags{maxDisk: sizeFlag(), maxUpload: bitRateFlag()}
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run a peer",
		Long: `Run a peer in the foreground, until SIGINT or SIGTERM.

A new peer without --join founds a network, and --rate, --work and --closed become its rules.
Restarted on the same folder it is the same peer, and finds the network from the peers it remembers.`,
		Example: `  murmur node                            # found a network
  murmur node --join 192.0.2.10:7707     # join one
  murmur node --closed                   # found one for those whom you invite
  murmur node --join murmurinvite...     # join by what 'murmur invite' prints`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.config.Dir, "dir", "", "the `folder` for all of the peer's state (default: $"+dirVariable+", or murmur in your configuration folder)")
	flags.StringVar(&f.config.Listen, "listen", defaultListen, "the UDP `HOST:PORT` for other peers; port 0 picks one and keeps it")
	flags.StringVar(&f.api, "api", defaultAPI, "the `HOST:PORT` of the HTTP API and the web page; port 0 picks one")
	flags.StringVar(&f.config.Gateway, "gateway", "",
		"let anyone's browser or app read, and write with its own key, at this TCP `HOST:PORT`")
	flags.StringSliceVar(&f.config.GatewayOrigins, "gateway-origin", nil,
		"answer only web pages of this `origin`, such as https://app.example (default: any, but none in a closed network)")
	flags.StringSliceVar(&f.config.GatewayHosts, "gateway-host", nil,
		"a `name` or address by which callers reach the gateway of a closed network")
	flags.StringSliceVar(&f.config.GatewayProxies, "gateway-proxy", nil,
		"the `address` or range of a proxy in front of the gateway, whose X-Forwarded-For then tells callers apart")
	flags.StringArrayVar(&f.config.Join, "join", nil,
		"join the peers at `HOST:PORT,...`, or by an invitation; - reads that from standard input")
	flags.BoolVar(&f.config.Closed, "closed", false, "found a network that answers only those with an invitation")
	flags.StringVar(&f.config.Advertise, "advertise", "", "the `HOST:PORT` at which others reach this peer, if it is forwarded")
	flags.StringVar(&f.config.Rate, "rate", "", fmt.Sprintf("publishes an identity may make, as `N/DURATION` (a new network: %d/1m)", network.DefaultRate))
	flags.IntVar(&f.work, "work", 0, fmt.Sprintf("proof-of-work `bits` for a new key (a new network: %d)", network.DefaultWork))
	flags.BoolVar(&f.config.ClientOnly, "client-only", false, "search and publish, but store no shards")
	flags.Var(f.maxDisk, "max-disk", "the most that the store may take, such as "+f.maxDisk.example)
	flags.Var(f.maxUpload, "max-upload", "the most to send each second, such as "+f.maxUpload.example)
	flags.StringVar(&f.logFormat, "log-format", "text", "the `format` of the log on standard error: text or json")
	flags.StringVar(&f.logLevel, "log-level", "info", "the lowest `level` to log: debug, info, warn or error")
	flags.BoolVar(&f.lifeline, localnet.LifelineFlag, false, "also stop when standard input ends, for a program that runs a peer as its child")
	_ = cmd.MarkFlagDirname("dir") // fails only for an unknown flag
	return cmd
}

func (f *nodeFlags) run(cmd *cobra.Command) error {
	logs := newLogQueue(cmd.ErrOrStderr())
	defer logs.drain()
	if err := f.complete(cmd, logs); err != nil {
		return err
	}
	log := f.config.Log
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	tuneRuntime(ctx)
	outliveClosedPipes()
	// The end of the lifeline ends all of a parent's peers, so none waits for the others.
	attached, detach := context.WithCancel(context.WithoutCancel(ctx))
	defer detach()
	if f.lifeline {
		// A read cannot be cancelled, so this goroutine ends with the process.
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error is an end too
			detach()
			stop()
		}()
	}

	peer, server, err := f.start(ctx)
	if err != nil {
		return unlessInterrupted(ctx, err)
	}
	log.Info("peer started", "version", node.Version(), "dir", f.config.Dir,
		"listen", peer.Addr(), "api", server.Client().Address())
	if gateway := peer.GatewayAddr(); gateway.IsValid() {
		log.Info("gateway started", "gateway", gateway)
	}
	if bound, err := netip.ParseAddrPort(f.api); err == nil && !bound.Addr().IsLoopback() || f.api[0] == ':' {
		log.Warn("the API is open to other machines, and its token crosses the network unencrypted", "api", f.api)
	}
	if isTerminal(cmd.OutOrStdout()) { // the address holds the token, which must stay out of logs
		fmt.Fprintln(cmd.OutOrStdout(), "Search page:", server.Client().PageURL())
	}

	select {
	case <-ctx.Done():
	case <-server.Done():
	}
	node.StopPart(log, "API and its address file", func() { err = server.Close() })
	err = errors.Join(err, peer.Shutdown(attached))
	log.Info("peer stopped")
	return err
}

// complete checks the flags before anything is written, and fills in the rest of the config.
func (f *nodeFlags) complete(cmd *cobra.Command, logs io.Writer) (err error) {
	if err := errors.Join(checkAddress("listen", f.config.Listen), checkAddress("api", f.api)); err != nil {
		return err
	}
	if err := checkAddress("gateway", f.config.Gateway); err != nil && cmd.Flags().Changed("gateway") {
		return err
	}
	if f.config.Join, err = readJoin(cmd.Context(), f.config.Join, cmd.InOrStdin()); err != nil {
		return err
	}
	if cmd.Flags().Changed("work") {
		f.config.Work = &f.work
	}
	f.config.MaxDiskBytes = f.maxDisk.value
	f.config.UploadBitsPerSecond = int(f.maxUpload.value)
	if f.config.Log, err = newLogger(logs, f.logFormat, f.logLevel); err != nil {
		return err
	}
	f.config.Dir, err = peerDir(f.config.Dir)
	return err
}

func checkAddress(flag, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return api.Errorf(api.ErrInvalid, "--%s must be HOST:PORT, not %q", flag, address)
	}
	return nil
}

// unlessInterrupted drops the error of a start that the user cut short.
func unlessInterrupted(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func newLogger(out io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, api.Errorf(api.ErrInvalid, "--log-level must be debug, info, warn or error")
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(out, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(out, options)), nil
	}
	return nil, api.Errorf(api.ErrInvalid, "--log-format must be text or json")
}

func isTerminal(out io.Writer) bool {
	if checked, ok := out.(*checkedWriter); ok {
		out = checked.Writer
	}
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	null, _ := os.Stat(os.DevNull) // a character device too
	return err == nil && info.Mode()&os.ModeCharDevice != 0 && !os.SameFile(info, null)
}

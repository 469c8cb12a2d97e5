package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
	"github.com/murmur-search/murmur/internal/base/async"
)

// upTimeout is for a start that is stuck. A slow machine needs a fraction of it.
const upTimeout = 3 * time.Minute

const pagePortFile = "page-port"

type upFlags struct {
	config          localnet.Config
	api             string
	noSamples, json bool
}

// upReport is what `murmur up` prints once the network is ready.
type upReport struct {
	URL string `json:"url"`
	// Dir is the --dir with which other commands reach the network.
	Dir string `json:"dir"`
	// PeersDir holds a folder and a log for each peer.
	PeersDir string `json:"peers_dir"`
	Peers    int    `json:"peers"`
	// Join is the --join with which further peers enter the network.
	Join    string  `json:"join"`
	ReadyMS float64 `json:"ready_ms"`
}

func upCommand() *cobra.Command {
	var f upFlags
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole network on this machine, with sample posts",
		Long: `Run a network on loopback, one process for each peer, and print the address of its search page.
The other commands find it without flags. Ctrl-C stops every peer.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveClosedPipes()
			f.config.AnyRate, f.config.AnyWork = !cmd.Flags().Changed("rate"), !cmd.Flags().Changed("work")
			if kept := f.config.Kept(); kept >= localnet.MinPeers && !cmd.Flags().Changed("peers") {
				f.config.Peers = kept
			} else if kept > f.config.Peers {
				fmt.Fprintf(cmd.ErrOrStderr(), "This network has %d peers. Without over a quarter of them it starts slowly, if at all, and its answers are partial.\n", kept)
			}
			return unlessInterrupted(cmd.Context(), f.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr()))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&f.config.Peers, "peers", 20, "the number of peers; a kept network has as many as before")
	flags.StringVar(&f.config.Dir, "dir", "", "keep the network in this `folder`, to start it again later (default: a temporary one)")
	flags.StringVar(&f.api, "api", "127.0.0.1:0", "the `HOST:PORT` of the page and the API; port 0 picks one, and --dir keeps it")
	flags.StringVar(&f.config.Rate, "rate", "120/1m", "publishes an identity may make, as `N/DURATION`")
	flags.IntVar(&f.config.Work, "work", 8, "proof-of-work `bits` for a new key")
	flags.BoolVar(&f.noSamples, "no-samples", false, "start with no posts")
	flags.BoolVar(&f.json, "json", false, "print one line of JSON when the network is ready")
	_ = cmd.MarkFlagDirname("dir") // fails only for an unknown flag
	return cmd
}

func (f *upFlags) run(ctx context.Context, out, notes io.Writer) (err error) {
	if err := errors.Join(checkAddress("api", f.api), f.config.Check()); err != nil {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	if f.config.Binary, err = os.Executable(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if builtByGoRun(f.config.Binary) {
		go stopWithParent(ctx, stop)
	}
	dir, cleanUp, err := f.prepareFolders(ctx)
	if err != nil {
		return err
	}
	defer cleanUp()

	fmt.Fprintf(notes, "Starting %d peers...\n", f.config.Peers)
	starting, started := context.WithTimeout(ctx, upTimeout)
	defer started()
	began := time.Now()
	network, err := localnet.Start(starting, f.config)
	if err != nil {
		return err
	}
	defer network.Close()
	ready := time.Since(began)
	if !f.noSamples {
		err := network.PublishSamples(starting)
		if _, isOverRate := errors.AsType[*api.RateLimitError](err); isOverRate {
			fmt.Fprintln(notes, "This network's rate is too low for all the sample posts, so it starts without the rest.")
		} else if err != nil {
			return err
		}
	}
	// This process serves the page, so that it outlives any peer that is killed from it.
	own := network.Peers[0]
	server, page, err := f.serve(f.config.Dir, httpapi.Config{Peer: own.Client(), Routes: network.Routes()})
	if err != nil {
		return err
	}
	if err = server.Announce(dir); err == nil {
		err = f.print(out, dir == f.config.Dir, upReport{
			page, f.config.Dir, f.config.Dir, f.config.Peers, own.Address(), float64(ready.Milliseconds()),
		})
	}
	if err == nil {
		stayFindable(ctx, dir, server)
	}
	fmt.Fprintln(notes, "Stopping.")
	server.Retract(dir)
	return errors.Join(err, server.Close())
}

// serve takes port 0 to mean that of a kept network's last run while it is free, so that its address lasts.
// It also returns the page's URL.
func (f *upFlags) serve(dir string, config httpapi.Config) (server *httpapi.Server, page string, err error) {
	host, port, _ := net.SplitHostPort(f.api)
	if last, _ := httpapi.ReadLine(f.config.Dir, pagePortFile); last != "" && port == "0" {
		if server, err = serve(dir, net.JoinHostPort(host, last), config); err == nil {
			return server, server.Client().PageURL(), nil
		}
	}
	if server, err = serve(dir, f.api, config); err != nil {
		return nil, "", err
	}
	client := server.Client()
	if page = client.PageURL(); port == "0" {
		// A port that the system has just picked is a new origin already, and needs no name that few programs resolve.
		page = client.PageURLAt(client.Address())
	}
	_, port, _ = net.SplitHostPort(client.Address())
	if err := httpapi.WriteLine(f.config.Dir, pagePortFile, port); err != nil {
		return nil, "", errors.Join(err, server.Close())
	}
	return server, page, nil
}

// stayFindable returns when the network is to stop. A later `murmur up` takes over the address
// in dir and removes it at its end, so this one then puts its own back.
func stayFindable(ctx context.Context, dir string, server *httpapi.Server) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-server.Done():
			return
		case <-time.After(500 * time.Millisecond):
		}
		if _, err := httpapi.ReadLine(dir, httpapi.AddressFile); errors.Is(err, os.ErrNotExist) {
			_ = server.Announce(dir) // tried again at the next turn
		}
	}
}

// prepareFolders settles where the peers live, and returns the folder in which other commands
// will look for the API.
func (f *upFlags) prepareFolders(ctx context.Context) (dir string, cleanUp func(), err error) {
	if dir = f.config.Dir; dir != "" {
		if isRunning(ctx, dir) {
			return "", nil, folderInUse(dir)
		}
		return dir, func() {}, os.MkdirAll(dir, 0o700)
	}
	if dir, err = upDir(); err != nil {
		return "", nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", nil, err
	}
	f.config.Dir, err = os.MkdirTemp("", "murmur-up-")
	return dir, func() { os.RemoveAll(f.config.Dir) }, err
}

func (f *upFlags) print(out io.Writer, needsDir bool, report upReport) error {
	if f.json {
		return printJSON(out, report)
	}
	program, flags := "murmur", ""
	if builtByGoRun(f.config.Binary) {
		program = "go run ./cmd/murmur"
	}
	if needsDir {
		flags = fmt.Sprintf(" --dir %q", report.Dir)
	}
	_, err := fmt.Fprintf(out, `%d peers were ready in %.1f s. Their folders and logs are in %s

Search page: %s

In another terminal, try:
  %[5]s search%[6]s storm
  %[5]s post%[6]s "Hello, #murmur"
  %[5]s people%[6]s har

Further peers and apps can join at %[7]s.
Ctrl-C stops every peer.
`, report.Peers, report.ReadyMS/1000, report.PeersDir, report.URL, program, flags, report.Join)
	return err
}

// builtByGoRun recognises the two places from which `go run` starts a program: its work folder
// and its cache.
func builtByGoRun(binary string) bool {
	folder := filepath.Base(filepath.Dir(binary))
	const cacheEntryLength = 64 + len("-d")
	return (folder == "exe" && strings.Contains(binary, "go-build")) ||
		(len(folder) == cacheEntryLength && strings.HasSuffix(folder, "-d"))
}

// stopWithParent is for `go run`, which passes no signal on to its program when it is killed.
func stopWithParent(ctx context.Context, stop context.CancelFunc) {
	defer stop()
	for parent := os.Getppid(); os.Getppid() == parent; {
		if !async.Sleep(ctx, 500*time.Millisecond) {
			return
		}
	}
}

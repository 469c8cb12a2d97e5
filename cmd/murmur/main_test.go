package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/app/localnet"
)

// These tests run real processes. The test binary stands in for murmur when this variable is set.
const actAsMurmur = "MURMUR_TEST_MAIN"

// patience bounds every wait. It is there to end a stuck test, not to time a working one.
const patience = 2 * time.Minute

var (
	self string
	// sharedNetwork serves the tests that kill no peer. Its rate is sharedRate an hour.
	sharedNetwork func() (*localnet.Network, error)
)

const sharedRate = 10

func TestMain(m *testing.M) {
	if os.Getenv(actAsMurmur) != "" {
		main()
	}
	dir, err := os.MkdirTemp("", "murmur-test-")
	if err == nil {
		self, err = os.Executable()
	}
	if err == nil {
		err = os.Setenv(actAsMurmur, "1")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(dir)
	var network *localnet.Network
	sharedNetwork = sync.OnceValues(func() (*localnet.Network, error) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		network, err = localnet.Start(ctx, localnet.Config{Binary: self, Dir: dir, Peers: 7, Rate: fmt.Sprint(sharedRate, "/1h"), Work: 2})
		return network, err
	})
	m.Run()
	if network != nil {
		network.Close()
	}
}

func sharedPeers(t *testing.T) []*localnet.Peer {
	t.Helper()
	network, err := sharedNetwork()
	check(t, err)
	return network.Peers
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// user runs commands with a home of their own, so that they find no peer but this test's.
type user struct {
	t     *testing.T
	home  string
	dir   string // $MURMUR_DIR
	stdin string
	// through, if set, is a command that runs the others.
	through []string
}

func newUser(t *testing.T, dir string) user { return user{t: t, home: t.TempDir(), dir: dir} }

func (u user) typing(stdin string) user {
	u.stdin = stdin
	return u
}

func (u user) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(u.t.Context(), patience)
	u.t.Cleanup(cancel)
	line := slices.Concat(u.through, []string{self}, args)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Env = append(os.Environ(), "MURMUR_DIR="+u.dir, "MURMUR_TOKEN=")
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "AppData", "LocalAppData", "TMPDIR"} {
		cmd.Env = append(cmd.Env, name+"="+u.home)
	}
	cmd.Stdin = strings.NewReader(u.stdin)
	return cmd
}

// run expects an exit code and some output, and returns standard output.
func (u user) run(code int, output string, args ...string) string {
	u.t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := u.command(args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	all := stdout.String() + stderr.String()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(all, output) || strings.Contains(all, "goroutine ") {
		u.t.Errorf("murmur %.200q: %v\n%s\nwant exit code %d and %q", args, err, all, code, output)
	}
	return stdout.String()
}

func runJSON[T any](u user, args ...string) (value T) {
	u.t.Helper()
	check(u.t, json.Unmarshal([]byte(u.run(0, "", append(args, "--json")...)), &value))
	return value
}

// start runs a command in the background, at most until the test ends.
func (u user) start(args ...string) (*exec.Cmd, *bufio.Scanner) {
	u.t.Helper()
	cmd := u.command(args...)
	cmd.Stderr = u.t.Output()
	stdout, err := cmd.StdoutPipe()
	check(u.t, err)
	check(u.t, cmd.Start())
	u.t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	return cmd, bufio.NewScanner(stdout)
}

// onLoopback is `murmur node` on ports of its own.
func onLoopback(flags ...string) []string {
	return append([]string{"node", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"}, flags...)
}

func readFile(t *testing.T, dir, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(dir, name))
	check(t, err)
	return string(data)
}

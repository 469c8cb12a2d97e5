//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

func (u user) startNode(flags ...string) *exec.Cmd {
	u.t.Helper()
	cmd, _ := u.start(onLoopback(flags...)...)
	eventually(u.t, "the peer is ready", func() bool { return u.command("status").Run() == nil })
	return cmd
}

func stopCleanly(t *testing.T, cmd *exec.Cmd, signal os.Signal) {
	t.Helper()
	check(t, cmd.Process.Signal(signal))
	check(t, cmd.Wait())
}

func TestALonePeerKeepsItsKeyPortAndPendingPost(t *testing.T) {
	u := newUser(t, filepath.Join(t.TempDir(), "peer"))
	node := u.startNode("--work", "0")
	before, port := runJSON[api.Status](u, "status"), readFile(t, u.dir, httpapi.PeerAddressFile)
	receipt := runJSON[api.Receipt](u, "post", "Is anybody there?")

	u.run(1, "another", onLoopback()...)
	u.run(0, "To do", "status")
	stopCleanly(t, node, syscall.SIGTERM)
	u.run(3, "murmur node --dir", "status")

	node = u.startNode()
	if after := runJSON[api.Status](u, "status"); after.Peer != before.Peer || readFile(t, u.dir, httpapi.PeerAddressFile) != port {
		t.Errorf("restarted as another peer, or on another port")
	}
	u.run(0, "pending "+receipt.ID, "receipt", receipt.ID)
	stopCleanly(t, node, os.Interrupt)
}

func TestANewPeerSaysThatItsSeedIsSilentAndJoinsWhenItWakes(t *testing.T) {
	t.Parallel()
	founder, joiner := newUser(t, t.TempDir()), newUser(t, t.TempDir())
	stopCleanly(t, founder.startNode("--work", "0"), syscall.SIGTERM)
	joiner.start(onLoopback("--join", readFile(t, founder.dir, httpapi.PeerAddressFile))...)
	joiner.awaitOutput("Check the address after --join", "status")
	joiner.run(3, "has not joined", "post", "too early")

	founder.startNode()
	joiner.awaitOutput(runJSON[api.Status](founder, "status").Network, "status")
}

func TestJoiningAnotherNetworkFromAUsedFolderIsReported(t *testing.T) {
	t.Parallel()
	u := newUser(t, t.TempDir())
	stopCleanly(t, u.startNode("--work", "0"), syscall.SIGTERM)
	u.startNode("--join", sharedPeers(t)[0].Address())
	u.awaitOutput("is of another network", "status")
}

func TestAClientSaysWhenNobodyAnswers(t *testing.T) {
	t.Parallel()
	founder, client := newUser(t, t.TempDir()), newUser(t, t.TempDir())
	node := founder.startNode("--work", "0")
	client.startNode("--client-only", "--join", readFile(t, founder.dir, httpapi.PeerAddressFile))
	client.run(0, "Problems  none", "status")
	stopCleanly(t, node, syscall.SIGTERM)
	client.run(3, "could not ask", "search", "storm")
	client.awaitOutput("No other peer answers", "status")
	client.awaitOutput("through a gateway", "status")

	founder.startNode()
	client.awaitOutput("Problems  none", "status")
	for range 2 { // a restarted peer vouches for nothing until there are three
		newUser(t, t.TempDir()).startNode("--join", readFile(t, founder.dir, httpapi.PeerAddressFile))
	}
	client.awaitOutput("Nothing matches", "search", "storm")
	client.awaitOutput("Problems  none", "status")
}

func (u user) awaitOutput(says string, args ...string) {
	u.t.Helper()
	eventually(u.t, "murmur says "+says, func() bool {
		output, _ := u.command(args...).CombinedOutput()
		return bytes.Contains(output, []byte(says))
	})
}

func TestAClientOnlyPeerIsFoundWithoutFlags(t *testing.T) {
	peers := sharedPeers(t)
	u := newUser(t, "")
	u.startNode("--client-only", "--join", peers[0].Address(), "--work", "2", "--max-disk", "50MB", "--max-upload", "2Mbit", "--log-format", "json")
	u.run(0, "saved", "post", "featherweight")
	u.run(0, "1 result", "search", "featherweight")
	if status := runJSON[api.Status](u, "status"); status.Role != api.Client || status.Postings != 0 {
		t.Errorf("status %+v", status)
	}
}

func TestBadFlagsGetAClearError(t *testing.T) {
	founder := sharedPeers(t)[0]
	for says, flags := range map[string][]string{
		"N/DURATION":   {"--rate", "fast"},
		"work must":    {"--work", "-1"},
		"join":         {"--client-only"},
		"rate":         {"--join", founder.Address(), "--rate", "1/1s"},
		"work":         {"--join", founder.Address(), "--work", "0"},
		"--listen":     {"--listen", "7707"},
		"500MB":        {"--max-disk", "lots"},
		"--log-format": {"--log-format", "xml"},
	} {
		newUser(t, t.TempDir()).run(2, says, onLoopback(flags...)...)
	}
	newUser(t, t.TempDir()).run(1, "--listen", onLoopback("--listen", founder.Address())...)
	untouched := filepath.Join(t.TempDir(), "peer")
	newUser(t, untouched).run(1, "--api", onLoopback("--api", founder.Client().Address())...)
	if _, err := os.Stat(untouched); err == nil {
		t.Error("a start that failed has founded a network")
	}
	newUser(t, founder.Dir).run(1, "in use by another peer", onLoopback("--api", founder.Client().Address())...)
	newUser(t, "").run(2, "peers", "up", "--peers", "1")
}

func TestADamagedStoreIsReportedAndLeftAlone(t *testing.T) {
	u := newUser(t, t.TempDir())
	stopCleanly(t, u.startNode("--work", "0"), syscall.SIGTERM)
	stores, err := filepath.Glob(filepath.Join(u.dir, "*.db"))
	if err != nil || len(stores) != 1 {
		t.Fatalf("stores %v, %v", stores, err)
	}
	junk := bytes.Repeat([]byte("not a store "), 10_000)
	check(t, os.WriteFile(stores[0], junk, 0o600))
	u.run(1, "damaged", onLoopback()...)
	if readFile(t, "", stores[0]) != string(junk) {
		t.Error("the store was overwritten")
	}
}

func TestJunkOnThePeerPortIsDroppedAndCounted(t *testing.T) {
	peer := sharedPeers(t)[6]
	dropped := func() uint64 {
		status, err := peer.Client().Status(t.Context())
		check(t, err)
		return status.Dropped
	}
	before := dropped()
	conn, err := net.Dial("udp", peer.Address())
	check(t, err)
	defer conn.Close()
	random := rand.NewChaCha8([32]byte{})
	const packets = 40
	for i := range packets {
		junk := make([]byte, 1+i*i)
		_, _ = random.Read(junk) // never fails
		_, err := conn.Write(junk)
		check(t, err)
	}
	eventually(t, "the junk is counted", func() bool { return dropped() >= before+packets })
	newUser(t, peer.Dir).run(0, "Nothing matches", "search", "junk")
}

// localNetwork is a running `murmur up`.
type localNetwork struct {
	cmd      *exec.Cmd
	client   *httpapi.Client
	URL      string `json:"url"`
	Dir      string `json:"dir"`
	PeersDir string `json:"peers_dir"`
	// ports are the peers' UDP addresses.
	ports []string
}

func (u user) startUp(flags ...string) *localNetwork {
	u.t.Helper()
	cmd, lines := u.start(append([]string{"up", "--json"}, flags...)...)
	n := &localNetwork{cmd: cmd}
	lines.Scan()
	check(u.t, json.Unmarshal(lines.Bytes(), n))
	var err error
	n.client, err = httpapi.Dial(n.Dir)
	check(u.t, err)
	files, err := filepath.Glob(filepath.Join(n.PeersDir, "*", httpapi.PeerAddressFile))
	check(u.t, err)
	for _, file := range files {
		n.ports = append(n.ports, readFile(u.t, "", file))
	}
	return n
}

func (n *localNetwork) control(t *testing.T, path string, want localnet.State) {
	t.Helper()
	peer, err := httpapi.Call[localnet.PeerView](t.Context(), n.client, http.MethodPost, "/v1/network/peers/"+path, nil)
	if err != nil || peer.State != want || peer.Peer == "" {
		t.Fatalf("%s: %+v, %v", path, peer, err)
	}
}

// expectStopped tells that a peer has gone, even a paused one, by its port being free.
func (n *localNetwork) expectStopped(t *testing.T, peers int) {
	t.Helper()
	if len(n.ports) != peers {
		t.Fatalf("ports %v", n.ports)
	}
	for _, port := range n.ports {
		eventually(t, "the peer on "+port+" has gone", func() bool {
			conn, err := net.ListenPacket("udp", port)
			return err == nil && conn.Close() == nil
		})
	}
}

// pageAfterHost is the port and the token of the page's address.
func (n *localNetwork) pageAfterHost() string { return n.URL[strings.LastIndex(n.URL, ":"):] }

func TestUpServesSamplesAndObeysItsControls(t *testing.T) {
	u := newUser(t, "")
	n := u.startUp("--peers", "7")
	u.run(0, n.pageAfterHost(), "page")
	u.run(0, "harbour wall", "search", "storm")
	u.run(0, "@harvest_table", "people", "har")

	n.control(t, "1/kill", localnet.Killed)
	n.control(t, "2/pause", localnet.Paused)
	event, err := httpapi.Call[localnet.Event](t.Context(), n.client, http.MethodPost, "/v1/network/event", nil)
	check(t, err)
	eventually(t, "the event's posts are found", func() bool {
		answer, _ := n.client.Search(t.Context(), api.Request{Query: event.Tag})
		return len(answer.Results) > 0
	})
	n.control(t, "1/restart", localnet.Running)
	n.control(t, "2/resume", localnet.Running)
	eventually(t, "all peers are ready and sending", func() bool {
		view, err := httpapi.Call[localnet.View](t.Context(), n.client, http.MethodGet, "/v1/network", nil)
		check(t, err)
		return !slices.ContainsFunc(view.Peers, func(peer localnet.PeerView) bool { return !peer.Ready || peer.Upload == 0 })
	})

	n.control(t, "3/pause", localnet.Paused)
	stopCleanly(t, n.cmd, os.Interrupt)
	n.expectStopped(t, 7)
	if _, err := os.Stat(n.PeersDir); err == nil {
		t.Errorf("%s was left behind", n.PeersDir)
	}
}

func TestPeersDoNotOutliveAKilledUpWhichStartsAgain(t *testing.T) {
	u := newUser(t, t.TempDir())
	n := u.startUp("--peers", "5", "--no-samples", "--dir", u.dir)
	u.run(1, "in use", "up", "--dir", u.dir)
	u.run(0, "saved", "post", "evergreen")
	n.control(t, "1/pause", localnet.Paused)
	check(t, n.cmd.Process.Kill())
	n.expectStopped(t, 5)

	if again := u.startUp("--peers", "5", "--no-samples", "--dir", u.dir); again.client.Address() != n.client.Address() {
		t.Errorf("the page has moved from %s to %s", n.URL, again.URL)
	}
	eventually(t, "the post is found", func() bool {
		out, _ := u.command("search", "evergreen").Output()
		return bytes.Contains(out, []byte("evergreen"))
	})
}

func TestAKeptNetworkStartsWithAsManyPeersAsItHad(t *testing.T) {
	u := newUser(t, t.TempDir())
	stopCleanly(t, u.startUp("--peers", "4", "--no-samples", "--dir", u.dir).cmd, os.Interrupt)
	if peers := len(u.startUp("--no-samples", "--dir", u.dir).ports); peers != 4 {
		t.Errorf("%d peers have started", peers)
	}
}

func TestAnEarlierUpIsFoundAgainWhenALaterOneEnds(t *testing.T) {
	u := newUser(t, "")
	first := u.startUp("--peers", "3", "--no-samples")
	second := u.startUp("--peers", "3", "--no-samples")
	u.run(0, second.pageAfterHost(), "page")
	address, err := httpapi.ReadLine(first.Dir, httpapi.AddressFile)
	check(t, err)
	u.run(0, first.pageAfterHost(), "page", "--dir", first.Dir)
	u.run(0, "", "status", "--dir", first.Dir, "--api", address)
	stopCleanly(t, second.cmd, os.Interrupt)
	u.awaitOutput(first.pageAfterHost(), "page")
}

func TestCouldNotAskIsNotNothingMatches(t *testing.T) {
	u := newUser(t, "")
	n := u.startUp("--peers", "5", "--no-samples")
	u.run(0, "Nothing matches", "search", "anything")
	for _, peer := range []string{"1", "2", "3", "4"} {
		n.control(t, peer+"/pause", localnet.Paused)
	}
	u.run(3, "could not ask", "search", "something")
	u.run(0, "pending", "post", "into the void")
}

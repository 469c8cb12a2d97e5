package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// isolated runs the test again in a network namespace of its own, with these addresses and no way out.
// It reports whether this is that run.
func isolated(t *testing.T, addrs ...string) bool {
	const variable = "MURMUR_TEST_ISOLATED"
	t.Helper()
	if os.Getenv(variable) != "" {
		check(t, exec.Command("ip", "link", "set", "lo", "up").Run())
		check(t, exec.Command("ip", "link", "add", "near", "up", "type", "veth", "peer", "name", "far").Run())
		for _, addr := range addrs {
			check(t, exec.Command("ip", "address", "add", addr, "dev", "near", "nodad").Run())
		}
		return true
	}
	t.Parallel()
	inside := func(name string, args ...string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Env = append(os.Environ(), variable+"=1", actAsMurmur+"=")
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		return cmd.CombinedOutput()
	}
	if out, err := inside("ip", "link", "add", "type", "veth"); err != nil {
		t.Skipf("needs iproute2 and user namespaces: %v %s", err, out)
	}
	if out, err := inside(self, "-test.run=^"+t.Name()+"$"); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

func peerOn(t *testing.T, listen string, flags ...string) user {
	u := newUser(t, t.TempDir())
	u.start(append([]string{"node", "--listen", listen, "--api", "127.0.0.1:0", "--work", "0"}, flags...)...)
	return u
}

func awaitStoring(peers ...user) {
	for _, u := range peers {
		u.awaitOutput("ready, storing", "status")
	}
}

// postAndFind has each peer post, and a client find all of it.
func postAndFind(client user, peers ...user) {
	client.t.Helper()
	for i, u := range peers {
		u.run(0, "saved", "post", fmt.Sprint("lighthouse keeper", i))
	}
	client.awaitOutput("State     ready", "status")
	for i := range peers {
		if answer := runJSON[api.Answer[api.Post]](client, "search", fmt.Sprint("keeper", i)); answer.Partial || len(answer.Results) != 1 {
			client.t.Errorf("post %d: %+v", i, answer)
		}
	}
}

func TestPeersThatJoinOverIPv6OrLoopbackServeAnIPv4Client(t *testing.T) {
	if !isolated(t, "10.0.0.1/32", "10.0.0.2/32", "fd00::1/128", "fd00::2/128") {
		return
	}
	peers := []user{peerOn(t, ":7000"), peerOn(t, ":7001", "--join", "10.0.0.1:7000")}
	awaitStoring(peers...)
	for i, seed := range []string{"[fd00::1]:7000", "[fd00::1]:7001", "[::1]:7000", "127.0.0.1:7000", "[fd00::1]:7000"} {
		peers = append(peers, peerOn(t, fmt.Sprint(":", 7002+i), "--join", seed))
	}
	outsider := peerOn(t, "[fd00::2]:7100", "--join", "[fd00::1]:7000")
	awaitStoring(peers...)
	postAndFind(peerOn(t, "10.0.0.2:7100", "--client-only", "--join", "10.0.0.1:7000"), peers...)
	outsider.awaitOutput("members are at IPv4 addresses", "status")
}

func TestAPublicNetworkStoresOnOnePeerOfEachSubnet(t *testing.T) {
	testPublicNetwork(t, "198.20.%d.%d", "/32", "%s:7707")
}

func TestANetworkFoundedOnPublicIPv6IsPublic(t *testing.T) {
	testPublicNetwork(t, "2a00:%d::%d", "/128", "[%s]:7707")
}

func testPublicNetwork(t *testing.T, host, mask, withPort string) {
	var hosts, listen []string
	for _, at := range [][2]int{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}, {5, 2}, {6, 1}} {
		ip := fmt.Sprintf(host, at[0], at[1])
		hosts, listen = append(hosts, ip+mask), append(listen, fmt.Sprintf(withPort, ip))
	}
	if !isolated(t, hosts[0]) {
		return
	}
	// The founder has to find its address by itself.
	peers, seed := []user{peerOn(t, ":7000")}, strings.Replace(listen[0], ":7707", ":7000", 1)
	awaitStoring(peers...)
	for i := 1; i < len(hosts); i++ {
		check(t, exec.Command("ip", "address", "add", hosts[i], "dev", "near", "nodad").Run())
		peers = append(peers, peerOn(t, listen[i], "--join", seed, fmt.Sprint("--client-only=", i == len(hosts)-1)))
	}
	client, rivals := peers[6], peers[4:6]
	slices.SortFunc(rivals, func(a, b user) int { return strings.Compare(a.peerID(), b.peerID()) })
	awaitStoring(peers[:5]...)
	rivals[1].awaitOutput("stores for this subnet", "status")
	postAndFind(client, peers[:6]...)
}

func (u user) peerID() string {
	var status api.Status
	eventually(u.t, "the peer has a key", func() bool {
		output, _ := u.command("status", "--json").Output() // it exits with 3 until the peer is ready
		return json.Unmarshal(output, &status) == nil && status.Peer != ""
	})
	return status.Peer
}

//go:build unix

package main

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestAStoreThatIsSpoiledUnderARunningPeerIsReported(t *testing.T) {
	for says, spoil := range map[string]func(path string) error{
		"damaged": func(path string) error { return os.Truncate(path, int64(2*os.Getpagesize())) },
		"removed": os.Remove,
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			u := newUser(t, t.TempDir())
			u.startNode("--work", "0")
			check(t, spoil(filepath.Join(u.dir, "store.db")))
			u.run(3, "store has failed", "status")
			u.run(3, says, "status")
		})
	}
}

// asAnotherVersion relays datagrams between one peer and another, which then seems to speak the next wire version.
func asAnotherVersion(t *testing.T, conn net.PacketConn, address string) {
	peer, err := net.ResolveUDPAddr("udp", address)
	check(t, err)
	go func() {
		var caller net.Addr
		for buf := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(buf)
			if err != nil {
				return
			}
			to := net.Addr(peer)
			if from.String() == address {
				to, buf[0] = caller, transport.WireVersion+1
			} else {
				caller, buf[0] = from, transport.WireVersion-1
			}
			_, _ = conn.WriteTo(buf[:n], to) // as good as lost
		}
	}()
}

func TestAPeerOfAnotherWireVersionIsNamed(t *testing.T) {
	t.Parallel()
	founder, client := newUser(t, t.TempDir()), newUser(t, t.TempDir())
	node := founder.startNode("--work", "0")
	old := readFile(t, founder.dir, httpapi.PeerAddressFile)
	client.startNode("--client-only", "--join", old)

	stopCleanly(t, node, syscall.SIGTERM)
	conn, err := net.ListenPacket("udp", old)
	check(t, err)
	defer conn.Close()
	founder.startNode()
	asAnotherVersion(t, conn, readFile(t, founder.dir, httpapi.PeerAddressFile))
	client.run(3, "could not ask", "search", "storm")
	client.awaitOutput("Upgrade whichever is older", "status")
	newUser(t, t.TempDir()).run(1, "speaks wire version", onLoopback("--join", old)...)
}

// Go ends a crash with the exit code that the commands use for a bad flag.
func TestTheDocumentedServiceRestartsACrash(t *testing.T) {
	t.Parallel()
	u := newUser(t, t.TempDir())
	node := u.command(onLoopback("--work", "0")...)
	check(t, node.Start())
	u.awaitOutput("State     ready", "status")
	check(t, node.Process.Signal(syscall.SIGQUIT))
	_ = node.Wait() // the exit code is read below
	unit, code := readFile(t, "../../contrib", "murmur.service"), strconv.Itoa(node.ProcessState.ExitCode())
	if !regexp.MustCompile(`(?m)^Restart=on-failure$`).MatchString(unit) || code == "0" ||
		regexp.MustCompile(`(?m)^(RestartPrevent|Success)ExitStatus=.*\b`+code+`\b`).MatchString(unit) {
		t.Errorf("the unit does not restart after exit code %s", code)
	}
}

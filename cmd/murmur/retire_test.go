//go:build unix

package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestAnOperatorRetiresADeadPeer(t *testing.T) {
	t.Parallel()
	founder, joiner := newUser(t, t.TempDir()), newUser(t, t.TempDir())
	founder.startNode("--work", "0")
	node := joiner.startNode("--join", readFile(t, founder.dir, httpapi.PeerAddressFile))
	address := readFile(t, joiner.dir, httpapi.PeerAddressFile)
	founder.awaitOutput(address, "peers")
	founder.run(1, "still running", "retire", address)

	check(t, node.Process.Kill())
	founder.awaitOutput("murmur retire", "status")
	founder.run(0, "retiring 1 member", "retire", address)
	founder.awaitOutput("retired", "peers")
}

//go:build unix

package main

import (
	"os"
	"testing"
)

// Ctrl-C ends the tee of `murmur node 2>&1 | tee` at once, while the peer has yet to stop.
func TestAPeerStopsCleanlyThoughItsLogHasNoReader(t *testing.T) {
	t.Parallel()
	member := newUser(t, t.TempDir())
	reader, log, err := os.Pipe()
	check(t, err)
	peer := member.command(onLoopback()...)
	peer.Stdout, peer.Stderr = log, log
	check(t, peer.Start())
	t.Cleanup(func() { _ = peer.Process.Kill() }) // it has normally ended
	check(t, log.Close())
	member.awaitOutput(`"peer"`, "status", "--json")
	check(t, reader.Close())
	stopCleanly(t, peer, os.Interrupt)
}

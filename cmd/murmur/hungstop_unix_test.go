//go:build unix

package main

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// A named pipe with no writer blocks whoever opens it, as a disk that hangs does.
func TestAStopThatHangsInItsFolderSaysSo(t *testing.T) {
	long.Test(t)
	member := newUser(t, t.TempDir())
	reader, log, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	peer := member.command(onLoopback()...)
	peer.Stdout, peer.Stderr = log, log
	check(t, peer.Start())
	defer func() { _, _ = peer.Process.Kill(), peer.Wait() }() // it cannot end by itself
	check(t, log.Close())
	member.awaitOutput(`"peer"`, "status", "--json")
	address := filepath.Join(member.dir, httpapi.AddressFile)
	check(t, os.Remove(address))
	check(t, syscall.Mkfifo(address, 0o600))

	check(t, peer.Process.Signal(syscall.SIGTERM))
	check(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		if strings.Contains(lines.Text(), "the stop is still waiting") {
			return
		}
	}
	t.Error("the log does not say what the stop waits for")
}

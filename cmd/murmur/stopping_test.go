package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/store"
)

// stoppingPeer returns the user of a folder whose store is held with no API, as by a peer that runs on after its signal.
func stoppingPeer(t *testing.T) user {
	dir := t.TempDir()
	held, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	t.Cleanup(func() { check(t, held.Close()) })
	return newUser(t, dir)
}

func TestAStartBesideAStoppingPeerSaysToWait(t *testing.T) {
	t.Parallel()
	stoppingPeer(t).run(1, "wait", onLoopback()...)
}

func TestKnownBugAStoppingPeerIsCalledAbsent(t *testing.T) {
	t.Parallel()
	said, _ := stoppingPeer(t).command("status").CombinedOutput() // it fails in any case
	knownbug.Always(t, func() error {
		if strings.Contains(string(said), "none is running") {
			return errors.New("status says that no peer runs on a folder that one still holds")
		}
		return nil
	})
}

package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/disk/store"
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

func TestAStoppingPeerIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	said, _ := stoppingPeer(t).command("status").CombinedOutput() // it fails in any case
	if strings.Contains(string(said), "none is running") || !strings.Contains(string(said), "runs on") {
		t.Errorf("of a folder that a peer still holds, status says: %s", said)
	}
}

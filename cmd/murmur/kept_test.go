package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestAKeptNetworkHasItsRulesItsSamplesOnceAndNoDeletedText(t *testing.T) {
	u := newUser(t, t.TempDir())
	samples := func(n *localNetwork) (found int) {
		eventually(t, "a search is whole", func() bool {
			answer, err := n.client.Search(t.Context(), api.Request{Query: "storm", Limit: api.MaxLimit})
			found = len(answer.Results)
			return err == nil && !answer.Partial
		})
		return found
	}
	// A run that was stopped early has made a member, and none of their posts.
	n := u.startUp("--peers", "4", "--rate", "500/1m", "--no-samples", "--dir", u.dir)
	check(t, httpapi.WriteLine(u.dir, "samples", time.Now().Format(time.RFC3339Nano)))
	peer, err := httpapi.Dial(filepath.Join(u.dir, "peer-1"))
	check(t, err)
	_, err = peer.CreateIdentity(t.Context(), "harvest_table", "")
	check(t, err)

	const regret = "a regrettable remark"
	post, err := n.client.Publish(t.Context(), api.Draft{Text: regret})
	check(t, err)
	eventually(t, "its delete is saved", func() bool {
		state, _ := n.client.Delete(t.Context(), post.ID, "")
		return state == api.Saved
	})
	eventually(t, "every peer has seen to it", func() bool {
		dirs, _ := filepath.Glob(filepath.Join(u.dir, "peer-*"))
		for _, dir := range dirs {
			peer, err := httpapi.Dial(dir)
			check(t, err)
			if status, err := peer.Status(t.Context()); err != nil || status.Outbox > 0 {
				return false
			}
		}
		return true
	})
	stopCleanly(t, n.cmd, os.Interrupt)
	files, err := filepath.Glob(filepath.Join(u.dir, "peer-0", "store.db*"))
	check(t, err)
	for _, file := range files {
		if bytes.Contains([]byte(readFile(t, "", file)), []byte(regret)) {
			t.Errorf("%s has the deleted text", file)
		}
	}

	n = u.startUp("--peers", "4", "--dir", u.dir)
	u.awaitOutput("@harvest_table", "people", "har")
	first := samples(n)
	stopCleanly(t, n.cmd, os.Interrupt)
	if again := samples(u.startUp("--peers", "5", "--dir", u.dir)); again != first || first == 0 {
		t.Errorf("%d samples were found, and then %d", first, again)
	}
}

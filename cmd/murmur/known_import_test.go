package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// A tombstone shows only its post's time, and the post's mark cannot be known without its id.
func TestKnownBugRowsWithoutTheirIDsBringADeletedPostBack(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "idless").Key
	importTable := func(content string) {
		path := filepath.Join(t.TempDir(), "posts.csv")
		check(t, os.WriteFile(path, []byte(content), 0o600))
		member.run(0, "", "import", "--as", "idless", path)
	}
	importTable("id,text,time\n1,Kept,2020-01-02 09:30\n2,Regret,2020-01-02 09:30\n")
	member.awaitPosts(key, "Kept", "Regret")
	member.run(0, "deleted", "delete", "--as", "idless", runJSON[api.Answer[api.Post]](member, "search", "regret from:"+key).Results[0].ID)
	member.awaitPosts(key, "Kept")
	importTable("text,time\nKept,2020-01-02 09:30\nRegret,2020-01-02 09:30\n")
	knownbug.Sometimes(t, func() error {
		if strings.Contains(member.run(0, "", "search", "from:"+key), "Regret") {
			return errors.New("a deleted post is published again")
		}
		return nil
	})
}

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAKeyStandsForItsIdentityInEveryCommand(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[3].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "bykey").Key
	member.run(0, "", "profile", "--as", key, "--username", "keyholder")
	member.run(0, "keyholder", "profile", "--as", key)
	member.run(0, "keyholder", "profile", "--as", strings.ToUpper(key))

	path := filepath.Join(t.TempDir(), "posts.csv")
	check(t, os.WriteFile(path, []byte("time,text\n2024-03-01T10:11:12Z,By key\n"), 0o600))
	member.run(0, "imported 1 post", "import", "--as", key, path)
	member.awaitPosts(key, "By key")
	member.run(1, "no identity", "import", "--as", strings.Repeat("ab", 32), path)
}

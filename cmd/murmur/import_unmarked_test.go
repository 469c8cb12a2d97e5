package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAnImportDoublesNoEditOfAnUnmarkedPost(t *testing.T) {
	t.Parallel()
	const header = "id,text,time,edited_at\n"
	for as, tables := range map[string][2]string{
		"nightowl": {
			header + "1,Regret,2020-05-05 00:00:00,\n", header + "1,Edited,2020-05-05 00:00:00,2020-06-06 10:00:07\n",
		},
		"unnumbered": {"text,time\nRegret,2020-05-05 09:30:15\n", "text,time\nEdited,2020-05-05 09:30:15\n"},
	} {
		member := newUser(t, sharedPeers(t)[2].Dir)
		key := runJSON[api.Identity](member, "identity", "create", as).Key
		importTable(t, member, as, tables[0])
		member.awaitPosts(key, "Regret")
		path := filepath.Join(t.TempDir(), "edited.csv")
		check(t, os.WriteFile(path, []byte(tables[1]), 0o600))
		member.run(0, "perhaps already there", "import", "--as", as, path)
		member.awaitPosts(key, "Regret")
	}
}

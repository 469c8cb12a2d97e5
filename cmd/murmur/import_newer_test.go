package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAFileWithOtherDigitsInItsTimesDoublesAndRevivesNothing(t *testing.T) {
	t.Parallel()
	cases := map[string][2]string{"coarser": {":17", ""}, "finer": {"", ":17"}, "millis": {":17.123456", ":17.123"}}
	for as, ends := range cases {
		t.Run(as, func(t *testing.T) {
			t.Parallel()
			const rows = "id,text,time\n1,Kept,2020-01-31 09:30%[1]s\n2,Regret,2020-01-31 11:45%[1]s\n"
			member := newUser(t, sharedPeers(t)[2].Dir)
			key := runJSON[api.Identity](member, "identity", "create", as).Key
			importTable(t, member, as, fmt.Sprintf(rows, ends[0]))
			member.awaitPosts(key, "Kept", "Regret")
			regret := runJSON[api.Answer[api.Post]](member, "search", "regret from:"+key).Results[0]
			member.run(0, "deleted", "delete", "--as", as, regret.ID)
			member.awaitPosts(key, "Kept")
			importTable(t, member, as, fmt.Sprintf(rows+"3,Later,2020-02-01 08:00%[1]s\n", ends[1]))
			member.awaitPosts(key, "Kept", "Later")
		})
	}
}

func TestANewerExportOfMetaDoublesNoEditedPost(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "captions").Key
	export := func(text string) string {
		path := filepath.Join(t.TempDir(), "posts_1.json")
		const posts = `[{"media":[{"creation_timestamp":1700000100,"title":%q}]}]`
		check(t, os.WriteFile(path, fmt.Appendf(nil, posts, text), 0o600))
		return path
	}
	member.run(0, "imported 1 post", "import", "--as", "captions", "--was-public", export("Heron Street"))
	member.awaitPosts(key, "Heron Street")
	member.run(0, "imported 0 posts", "import", "--as", "captions", "--was-public", export("Home"))
	member.run(0, "imported 1 post", "import", "--as", "captions", "--was-public", "--newest", export("Home"))
	member.awaitPosts(key, "Home")
}

func TestTheNewestExportOfMetaDeletesNoPostFromElsewhere(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "crossposts").Key
	var texts []string
	for _, export := range []struct{ text, name, format string }{
		{"Bay", "rows.csv", "text,time\n%s,2023-11-14T22:15:17Z\n"},
		{"Dusk", "posts_1.json", `[{"media":[{"creation_timestamp":1700000117,"title":%q}]}]`},
		{"Ferry", "your_posts_1.json", `[{"timestamp":1700000117,"data":[{"post":%q}]}]`},
		{"Tide", "threads_and_replies.json", `[{"media":[{"creation_timestamp":1700000117,"title":%q}]}]`},
	} {
		path := filepath.Join(t.TempDir(), export.name)
		check(t, os.WriteFile(path, fmt.Appendf(nil, export.format, export.text), 0o600))
		member.run(0, "imported 1 post",
			"import", "--as", "crossposts", "--was-public", "--facebook-public", "--newest", path)
		texts = append(texts, export.text)
		member.awaitPosts(key, texts...)
	}
}

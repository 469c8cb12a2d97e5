package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// outboxOf writes a Mastodon outbox of public notes, all made in one second.
func outboxOf(t *testing.T, notes ...string) string {
	t.Helper()
	for i, note := range notes {
		notes[i] = fmt.Sprintf(`{"type":"Create","to":["as:Public"],"object":{"published":"2024-03-04T05:06:07Z",%s}}`, note)
	}
	path := filepath.Join(t.TempDir(), "outbox.json")
	check(t, os.WriteFile(path, []byte(`{"orderedItems":[`+strings.Join(notes, ",")+"]}"), 0o600))
	return path
}

func (u user) awaitPosts(key string, want ...string) {
	u.t.Helper()
	if u.t.Failed() {
		u.t.FailNow()
	}
	eventually(u.t, fmt.Sprintf("the author's posts are %q", want), func() bool {
		var texts []string
		for _, post := range runJSON[api.Answer[api.Post]](u, "search", "from:"+key).Results {
			texts = append(texts, post.Text)
		}
		slices.Sort(texts)
		return slices.Equal(texts, want)
	})
}

func TestANewerArchiveReplacesAnEditedPost(t *testing.T) {
	t.Parallel()
	peers := sharedPeers(t)
	member, reader := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "editor").Key
	const other = `"id":"2","content":"Same second"`
	older := outboxOf(t, `"id":"1","content":"Tpyo"`, other, other, `"id":"3","content":"Just us","localOnly":true`)
	member.run(0, "imported 2 posts", "import", "--as", "editor", older)
	reader.awaitPosts(key, "Same second", "Tpyo")

	newer := outboxOf(t, `"id":"1","content":"Typo","updated":"2024-04-01T00:00:00Z"`, other)
	member.run(0, "Replaced: 1 older version", "import", "--as", "editor", newer)
	reader.awaitPosts(key, "Same second", "Typo")
	member.run(0, "Not brought back: 1 post", "import", "--as", "editor", older)
	reader.awaitPosts(key, "Same second", "Typo")

	// A later edit does not undo a delete, even one from another device.
	reader.typing(member.run(0, "", "identity", "export", "editor")).run(0, key, "identity", "import", "editor")
	reader.run(0, "deleted", "delete", "--as", "editor", runJSON[api.Answer[api.Post]](reader, "search", "typo from:"+key).Results[0].ID)
	newest := outboxOf(t, `"id":"1","content":"Type","updated":"2024-05-01T00:00:00Z"`, other)
	member.run(0, "Not brought back: 1 post", "import", "--as", "editor", newest)
	reader.awaitPosts(key, "Same second")
}

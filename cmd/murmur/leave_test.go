package main

import (
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAMemberLeaves(t *testing.T) {
	t.Parallel()
	peers := sharedPeers(t)
	member, reader := newUser(t, peers[3].Dir), newUser(t, peers[4].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "leaver").Key
	as := func(args ...string) []string { return append(args, "--as", "leaver") }

	id := runJSON[api.Receipt](member, as("post", "Last words", "--payload", `{"re":1}`)...).ID
	eventually(t, "another peer fetches the post", func() bool {
		return strings.Contains(reader.run(0, "", "show", id), `payload "{\"re\":1}"`)
	})
	member.run(0, "saved", as("profile", "--username", "leaver", "--payload", "x")...)
	if found := runJSON[api.Answer[api.Profile]](reader, "profile", key).Results; len(found) != 1 || string(found[0].Payload) != "x" {
		t.Errorf("the profile is %+v", found)
	}

	member.run(0, `--import "toots"`, as("import", "--name", "toots", outboxOf(t, `"content":"One"`, `"content":"Two"`))...)
	member.run(0, "toots  2 posts as leaver", "imports")
	member.run(2, "add --yes", as("delete", "--import", "toots")...)
	member.run(2, "give one of", as("delete", "--all", id)...)
	member.run(0, "deleted 2 posts", as("delete", "--import", "toots", "--yes")...)
	reader.awaitPosts(key, "Last words")

	member.run(0, "removed the profile", as("profile", "--remove")...)
	reader.run(0, "Nothing matches", "profile", key)
	member.run(2, "add --yes", "identity", "remove", "leaver")
	member.run(0, "deleted 1 post, the profile and the identity leaver", as("leave", "--yes")...)
	reader.run(0, "Nothing matches", "show", id)
	member.run(1, "no identity named", "identity", "remove", "leaver", "--yes")
}

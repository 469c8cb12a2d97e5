package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

func memberOfNewNetwork(t *testing.T) (user, api.Peer) {
	config := localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 3, Rate: "1000/1m"}
	network, err := localnet.Start(t.Context(), config)
	check(t, err)
	t.Cleanup(network.Close)
	return newUser(t, network.Peers[0].Dir), network.Peers[0].Client()
}

func exportedIDs(t *testing.T, export string) (ids []string) {
	for line := range strings.Lines(export) {
		var post api.Post
		check(t, json.Unmarshal([]byte(line), &post))
		ids = append(ids, post.ID)
	}
	return ids
}

func TestAnExportTakesPostsToAnotherNetworkWithTheirIDs(t *testing.T) {
	t.Parallel()
	here, peer := memberOfNewNetwork(t)
	here.run(0, "Exported 0 posts", "export")
	here.run(1, "nobody", "export", "--as", "nobody")
	post := func(draft api.Draft) string {
		receipt, err := localnet.PublishAndWait(t.Context(), peer, draft)
		check(t, err)
		return receipt.ID
	}
	day := time.Date(2020, 1, 2, 0, 0, 0, 0, time.UTC)
	for i := range api.MaxLimit {
		post(api.Draft{Text: fmt.Sprint("p", i), Time: day})
	}
	first := post(api.Draft{Text: " cafe\u0301 <b> CafÃ©\r\n", Payload: []byte{0, 1}})
	post(api.Draft{Labels: []string{"reply:" + first}, Time: day})
	post(api.Draft{Labels: []string{"quote:" + first}, Time: day})
	post(api.Draft{Text: "of unknown date", Time: time.Unix(0, 0)})
	regret := post(api.Draft{Text: "a regret"})
	const posts = api.MaxLimit + 5

	export, file := here.run(0, fmt.Sprint("Exported ", posts), "export"), filepath.Join(t.TempDir(), "posts.jsonl")
	check(t, os.WriteFile(file, []byte(export), 0o600))
	here.run(0, "deleted", "delete", "--", regret)
	here.run(0, fmt.Sprint(posts-1, " already there"), "import", file)
	if left := exportedIDs(t, here.run(0, "", "export")); !slices.Equal(left, exportedIDs(t, export)[1:]) {
		t.Errorf("an import at home leaves %d posts", len(left))
	}
	if imports, err := peer.Imports(t.Context()); len(imports) > 0 {
		t.Errorf("taking it back would delete the originals: %v, %v", imports, err)
	}

	there, _ := memberOfNewNetwork(t)
	check(t, os.WriteFile(file, []byte(there.run(0, "", "import", "--dry-run", "--json", file)), 0o600))
	there.run(2, "murmur identity import", "import", file)
	there.typing(here.run(0, "", "identity", "export")).run(0, "", "identity", "import", "default")
	there.run(0, "", "identity", "create", "other")
	there.run(2, "--author", "import", "--as", "other", file)
	there.run(0, fmt.Sprint("imported ", posts), "import", file)
	if moved := exportedIDs(t, there.run(0, "", "export")); !slices.Equal(moved, exportedIDs(t, export)) {
		t.Errorf("the other network has %q", moved)
	}
	there.run(0, "1 result", "search", "reply:"+first)
}

func TestAnExportUndoesAThiefsDeletesAndPurge(t *testing.T) {
	t.Parallel()
	config := localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 3, Rate: "1000/1m"}
	network, err := localnet.Start(t.Context(), config)
	check(t, err)
	t.Cleanup(network.Close)
	owner, thief := newUser(t, network.Peers[0].Dir), newUser(t, network.Peers[1].Dir)
	const posts = 3
	for i := range posts {
		owner.run(0, "saved", "post", fmt.Sprint("heirloom ", i))
	}
	export, file := owner.run(0, "", "export"), filepath.Join(t.TempDir(), "posts.jsonl")
	check(t, os.WriteFile(file, []byte(export), 0o600))
	thief.typing(owner.run(0, "", "identity", "export")).run(0, "", "identity", "import", "default")
	thief.run(0, "deleted", "delete", "--", exportedIDs(t, export)[0])
	thief.run(0, "deleted", "leave", "--yes")

	owner.run(0, "--restore", "import", file)
	owner.run(0, "Exported 0 posts", "export")
	for range 2 {
		owner.run(0, fmt.Sprint("imported ", posts), "import", "--restore", file)
		owner.run(0, fmt.Sprint("Exported ", posts), "export")
	}
	if found := owner.run(0, "", "search", "heirloom"); strings.Count(found, "heirloom") != posts {
		t.Errorf("a search finds %s", found)
	}
}

func TestAnExportBringsFollowsBackAfterAPurgeAndToAnotherNetwork(t *testing.T) {
	t.Parallel()
	here, peer := memberOfNewNetwork(t)
	friend, err := peer.CreateIdentity(t.Context(), "friend", "")
	check(t, err)
	here.run(0, "saved", "follow", friend.Key)
	_, err = localnet.PublishAndWait(t.Context(), peer, api.Draft{Text: "no follow", Labels: []string{api.FollowsLabel}})
	check(t, err)
	const both = "1 post and 1 follow"
	file := filepath.Join(t.TempDir(), "posts.jsonl")
	check(t, os.WriteFile(file, []byte(here.run(0, "Exported "+both, "export")), 0o600))
	here.run(0, "1 followed already", "import", file)
	here.run(0, "deleted", "delete", "--all", "--yes")
	here.run(0, "Nobody is followed", "follow")
	here.run(0, "imported "+both, "import", "--restore", file)
	here.run(0, friend.Key, "follow")

	there, _ := memberOfNewNetwork(t)
	there.run(0, "Follow "+friend.Key, "import", "--dry-run", file)
	there.typing(here.run(0, "", "identity", "export")).run(0, "", "identity", "import", "default")
	there.run(0, "imported "+both, "import", file)
	there.run(0, friend.Key, "follow")
}

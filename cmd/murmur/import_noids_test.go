package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func importTable(t *testing.T, member user, as, content string) {
	path := filepath.Join(t.TempDir(), "posts.csv")
	check(t, os.WriteFile(path, []byte(content), 0o600))
	member.run(0, "", "import", "--as", as, path)
}

// importAgainWithoutIDs imports two rows of one minute, deletes some, imports them and some added rows without their ids, and reports whether the regretted one is back.
func importAgainWithoutIDs(t *testing.T, as, added string, deleted []string, left ...string) bool {
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", as).Key
	importTable(t, member, as, "id,text,time\n1,Kept,2020-01-02 09:30\n2,Regret,2020-01-02 09:30\n")
	member.awaitPosts(key, "Kept", "Regret")
	for _, post := range runJSON[api.Answer[api.Post]](member, "search", "from:"+key).Results {
		if slices.Contains(deleted, post.Text) {
			member.run(0, "deleted", "delete", "--as", as, post.ID)
		}
	}
	member.awaitPosts(key, left...)
	importTable(t, member, as, "text,time\nKept,2020-01-02 09:30\nRegret,2020-01-02 09:30\n"+added)
	return strings.Contains(member.run(0, "", "search", "from:"+key), "Regret")
}

func TestRowsWithoutTheirIDsBringNoDeletedPostBack(t *testing.T) {
	t.Parallel()
	if importAgainWithoutIDs(t, "idless", "", []string{"Regret"}, "Kept") {
		t.Error("a deleted post is published again")
	}
}

// A tombstone shows only its post's time, and no post is left to show that the rows had ids.
func TestRowsWithoutTheirIDsBringNoDeletedMinuteBack(t *testing.T) {
	t.Parallel()
	if importAgainWithoutIDs(t, "allgone", "", []string{"Kept", "Regret"}) {
		t.Error("a deleted post is published again")
	}
}

func TestRowsWithoutTheirIDsBringNoDeletedMinuteBackBesideANewRow(t *testing.T) {
	t.Parallel()
	if importAgainWithoutIDs(t, "grown", "Later,2020-01-02 09:30\n", []string{"Kept", "Regret"}) {
		t.Error("a deleted post is published again")
	}
	newUser(t, sharedPeers(t)[2].Dir).run(0, "Later", "search", "--as", "grown", "from:me")
}

func TestARowAtTheTimeOfAnUnknownDeleteIsListedAndNeedsTheMembersWord(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "unknown").Key
	importTable(t, member, "unknown", "text,time\nGone,2020-01-02 09:30\nRegret,2020-01-02 09:30\n")
	member.awaitPosts(key, "Gone", "Regret")
	member.run(0, "deleted", "delete", "--as", "unknown", "--all", "--yes")
	path := filepath.Join(t.TempDir(), "posts.csv")
	check(t, os.WriteFile(path, []byte("text,time\nRegret,2020-01-02 09:30\nLater,2020-01-02 09:30\n"), 0o600))
	result := runJSON[struct {
		HeldBack []string `json:"held_back"`
	}](member, "import", "--as", "unknown", path)
	if !slices.Equal(result.HeldBack, []string{path + ", line 2", path + ", line 3"}) {
		t.Errorf("it lists %q", result.HeldBack)
	}
	member.awaitPosts(key)
	member.run(0, "imported 1 post", "import", "--as", "unknown", "--despite-deletes", path)
	member.awaitPosts(key, "Later")
}

func TestOneDeleteHoldsBackNoOtherRowOfItsMinute(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "thread").Key
	const first = "text,time\nRegret,2020-01-02 09:30\n"
	importTable(t, member, "thread", first)
	member.awaitPosts(key, "Regret")
	member.run(0, "deleted", "delete", "--as", "thread", runJSON[api.Answer[api.Post]](member, "search", "from:"+key).Results[0].ID)
	member.awaitPosts(key)
	importTable(t, member, "thread", first+"Later,2020-01-02 09:30\n")
	member.awaitPosts(key, "Later")
}

func TestANewRowIsImportedThoughItsMinuteHasADeleteAndARowWithAnID(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "mixed").Key
	const rows = "id,text,time\n1,Kept,2020-01-02 09:30\n,Regret,2020-01-02 09:30\n"
	importTable(t, member, "mixed", rows)
	member.awaitPosts(key, "Kept", "Regret")
	member.run(0, "deleted", "delete", "--as", "mixed", runJSON[api.Answer[api.Post]](member, "search", "regret from:"+key).Results[0].ID)
	member.awaitPosts(key, "Kept")
	importTable(t, member, "mixed", rows+",Later,2020-01-02 09:30\n")
	member.awaitPosts(key, "Kept", "Later")
}

func TestTheRightZoneImportsRowsAtTheTimesOfAWrongImport(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "rezoned").Key
	importTable(t, member, "rezoned", "text,time\nNine,2020-01-02 09:00\nTen,2020-01-02 10:00\n")
	member.awaitPosts(key, "Nine", "Ten")
	member.run(0, "deleted", "delete", "--as", "rezoned", "--all", "--yes")
	member.awaitPosts(key)
	importTable(t, member, "rezoned", "text,time\nNine,2020-01-02 09:00+01:00\nTen,2020-01-02 10:00+01:00\n")
	member.awaitPosts(key, "Nine", "Ten")
}

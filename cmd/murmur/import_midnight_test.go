package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

const midnightActivity = `{"type":"Create","to":["https://www.w3.org/ns/activitystreams#Public"],"object":{"type":"Note","id":"1","content":"TEXT","published":"2020-01-02T00:00:00Z"EDIT}}`

// importPreview imports the one line that a dry run prints, in place of its file.
func (u user) importPreview(as, path string) {
	u.t.Helper()
	lines := u.run(0, "", "import", "--dry-run", "--json", path)
	check(u.t, os.WriteFile(path, []byte(lines[strings.Index(lines, "{"):strings.Index(lines, "}")+1]), 0o600))
	u.run(0, "", "import", "--as", as, path)
}

func (u user) deleteFound(as, query string) {
	u.t.Helper()
	u.run(0, "deleted", "delete", "--as", as, runJSON[api.Answer[api.Post]](u, "search", query).Results[0].ID)
}

func TestAPostOfMidnightIsKnownAgainAfterAnEdit(t *testing.T) {
	t.Parallel()
	for as, c := range map[string]struct{ file, edit string }{
		"scheduled": {midnightActivity, `,"updated":"2020-02-02T10:00:00Z"`},
		"exact":     {`{"id":"1","text":"TEXT","time":"2020-01-02T00:00:00Z"EDIT}` + "\n" + `{"text":"Other","time":"2020-01-03T09:30:15Z"}`, `,"edited_at":"2020-02-02T10:00:00Z"`},
	} {
		member := newUser(t, sharedPeers(t)[2].Dir)
		key := runJSON[api.Identity](member, "identity", "create", as).Key
		importAs := func(text, edit string) {
			path := filepath.Join(t.TempDir(), "posts.jsonl")
			check(t, os.WriteFile(path, []byte(strings.NewReplacer("TEXT", text, "EDIT", edit).Replace(c.file)), 0o600))
			member.run(0, "", "import", "--as", as, path)
		}
		importAs("Regret", "")
		member.deleteFound(as, "regret from:"+key)
		importAs("Regret, edited", c.edit)
		if found := member.run(0, "", "search", "from:"+key); strings.Contains(found, "Regret") {
			t.Errorf("%s: a deleted post is published again", as)
		}
	}
}

func TestADeleteBarsNoOtherPostOfADayInItsOwnZone(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "zoned").Key
	row := func(text string) string { return "text,date,timezone\n" + text + ",2020-05-05,Europe/Berlin\n" }
	importTable(t, member, "zoned", row("Regret"))
	member.deleteFound("zoned", "from:"+key)
	importTable(t, member, "zoned", row("Unrelated"))
	member.awaitPosts(key, "Unrelated")

	path := filepath.Join(t.TempDir(), "posts")
	check(t, os.WriteFile(path, []byte(row("Previewed")), 0o600))
	member.importPreview("zoned", path)
	member.awaitPosts(key, "Previewed", "Unrelated")
}

func TestOtherRowsDoNotChangeWhatAPostOfMidnightIs(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "steady").Key
	const rows = "id,text,time\n1,Kept,2020-05-05 00:00:00\n2,Regret,2020-05-06 00:00:00\n3,Timed,2020-05-07 09:30:15\n"
	importTable(t, member, "steady", rows)
	member.deleteFound("steady", "regret from:"+key)
	importTable(t, member, "steady", rows+"4,Later,2020-05-05 00:00:00\n5,Last,2020-05-06 00:00:00\n")
	member.awaitPosts(key, "Kept", "Last", "Later", "Timed")
}

func TestThePreviewOfAServersMidnightIsTheSamePost(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "previewed").Key
	path := filepath.Join(t.TempDir(), "posts")
	check(t, os.WriteFile(path, []byte(strings.NewReplacer("TEXT", "Once", "EDIT", "").Replace(midnightActivity)), 0o600))
	member.run(0, "", "import", "--as", "previewed", path)
	member.importPreview("previewed", path)
	member.awaitPosts(key, "Once")
}

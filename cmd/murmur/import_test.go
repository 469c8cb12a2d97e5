package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	member.run(0, "1 already there in another version", "import", "--as", "editor", older)
	reader.awaitPosts(key, "Same second", "Typo")

	// A later edit does not undo a delete, even one from another device.
	reader.typing(member.run(0, "", "identity", "export", "editor")).run(0, key, "identity", "import", "editor")
	reader.run(0, "deleted", "delete", "--as", "editor", runJSON[api.Answer[api.Post]](reader, "search", "typo from:"+key).Results[0].ID)
	newest := outboxOf(t, `"id":"1","content":"Type","updated":"2024-05-01T00:00:00Z"`, other)
	member.run(0, "Not brought back: 1 post", "import", "--as", "editor", newest)
	reader.awaitPosts(key, "Same second")
}

func TestAnOlderArchiveDeletesNothing(t *testing.T) {
	t.Parallel()
	peers := sharedPeers(t)
	laptop, desktop := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	key := runJSON[api.Identity](laptop, "identity", "create", "timetable").Key
	desktop.typing(laptop.run(0, "", "identity", "export", "timetable")).run(0, key, "identity", "import", "timetable")
	spring := outboxOf(t, `"id":"1","content":"At seven","updated":"2024-04-01T00:00:00Z"`)
	summer := outboxOf(t, `"id":"1","content":"At eight","updated":"2024-07-01T00:00:00Z"`)
	autumn := outboxOf(t, `"id":"1","content":"At seven","updated":"2024-10-01T00:00:00Z"`)

	laptop.run(0, "imported 1 post", "import", "--as", "timetable", spring)
	desktop.run(0, "Replaced", "import", "--as", "timetable", summer)
	laptop.awaitPosts(key, "At eight")
	laptop.run(0, "imported 0 posts", "import", "--as", "timetable", spring)
	laptop.awaitPosts(key, "At eight")
	laptop.run(0, "Replaced", "import", "--as", "timetable", autumn)
	desktop.awaitPosts(key, "At seven")
}

func TestAnotherExportOfAPostIsThatPost(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[3].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "exporter").Key
	export := func(fraction, rendering string) string {
		path := filepath.Join(t.TempDir(), "posts.csv")
		rows := fmt.Sprintf("id,time,text\n1,2024-03-01T10:11:12%[1]sZ,Keep %[2]s\n2,2024-03-02T10:11:12%[1]sZ,Regret %[2]s\n", fraction, rendering)
		check(t, os.WriteFile(path, []byte(rows), 0o600))
		return path
	}
	member.run(0, "imported 2 posts", "import", "--as", "exporter", export(".481", "@bo@a.example"))
	member.awaitPosts(key, "Keep @bo@a.example", "Regret @bo@a.example")
	member.run(0, "deleted", "delete", "--as", "exporter", runJSON[api.Answer[api.Post]](member, "search", "from:"+key).Results[0].ID)

	member.run(0, "imported 0 posts", "import", "--as", "exporter", export("", "@bo"))
	member.awaitPosts(key, "Keep @bo@a.example")
}

func TestAPostGoesWithTheLastImportThatHasIt(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[4].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "yearly").Key
	const kept = `"id":"1","content":"Kept"`
	first := outboxOf(t, kept, `"id":"2","content":"Tpyo"`)
	second := outboxOf(t, kept, `"id":"2","content":"Typo","updated":"2024-04-01T00:00:00Z"`, `"id":"3","content":"Mistake"`)
	member.run(0, "imported 2 posts", "import", "--as", "yearly", "--name", "first", first)
	member.run(0, "imported 3 posts", "import", "--as", "yearly", "--name", "second", second)

	member.run(0, "Still public: 2 posts", "delete", "--as", "yearly", "--import", "second", "--yes")
	member.awaitPosts(key, "Kept", "Typo")
	member.run(0, "deleted 2 posts", "delete", "--as", "yearly", "--import", "first", "--yes")
	member.awaitPosts(key)
}

func TestAnEditedPostStaysWithTheImportThatHadItsOldText(t *testing.T) {
	const edit = `"id":"2","content":"Typo","updated":"2024-04-01T00:00:00Z"`
	for name, order := range map[string][]string{"unmarked": {"old", "new"}, "newerfirst": {"new", "old"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member := newUser(t, sharedPeers(t)[4].Dir)
			key := runJSON[api.Identity](member, "identity", "create", name).Key
			files := map[string]string{"old": outboxOf(t, `"id":"2","content":"Tpyo"`), "new": outboxOf(t, edit)}
			if name == "unmarked" {
				files["old"] = outboxOf(t, `"content":"Tpyo"`)
			}
			for _, file := range order {
				member.run(0, "imported", "import", "--as", name, "--name", file, "--newest="+strconv.FormatBool(file == "new"), files[file])
			}
			member.awaitPosts(key, "Typo")
			member.run(0, "Still public: 1 post", "delete", "--as", name, "--import", "new", "--yes")
			member.awaitPosts(key, "Typo")
			member.run(0, "deleted 1 post", "delete", "--as", name, "--import", "old", "--yes")
			member.awaitPosts(key)
		})
	}
}

func TestATimeThatIsReadDifferentlyMakesNoOtherPost(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "upgrader").Key
	table := func(content string) string {
		path := filepath.Join(t.TempDir(), "posts.csv")
		check(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	// This is what the first release made of the next file: it read no warnings, and took these times for milliseconds.
	member.run(0, "imported 4 posts", "import", "--as", "upgrader", "--undated", "2024-02-01",
		table("text,time\nUndated kept,\nUndated regret,\nCompact kept,1976-05-31T14:35:00.93Z\nCompact regret,1976-05-31T14:35:10.93Z\n"))
	member.awaitPosts(key, "Compact kept", "Compact regret", "Undated kept", "Undated regret")
	for _, post := range runJSON[api.Answer[api.Post]](member, "search", "from:"+key).Results {
		if strings.HasSuffix(post.Text, "regret") {
			member.run(0, "deleted", "delete", "--as", "upgrader", post.ID)
		}
	}
	member.run(0, "Not brought back: 2 posts", "import", "--as", "upgrader", "--undated", "2024-02-01",
		table("text,time,cw\nUndated kept,,food\nUndated regret,,health\nCompact kept,202401300930,\nCompact regret,202401310930,\nNew,202401310931,\n"))
	member.awaitPosts(key, "Compact kept", "New", "Undated kept")
}

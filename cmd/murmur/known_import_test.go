package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// importsTwice imports a table whose one post is "Regret", and then another in which that is "Edited".
func importsTwice(t *testing.T, as, first, edited string) error {
	member := newUser(t, sharedPeers(t)[2].Dir)
	key := runJSON[api.Identity](member, "identity", "create", as).Key
	importTable(t, member, as, first)
	member.awaitPosts(key, "Regret")
	importTable(t, member, as, edited)
	var found string
	eventually(t, "the edit is found", func() bool {
		found = member.run(0, "", "search", "from:"+key)
		return strings.Contains(found, "Edited")
	})
	if strings.Contains(found, "Regret") {
		return errors.New("an edited post is public beside its old text")
	}
	return nil
}

// A table's midnight is taken for a date alone, which any number of posts may share.
func TestKnownBugAnImportDoublesTheEditOfAMidnightInATable(t *testing.T) {
	t.Parallel()
	const header = "id,text,time,edited_at\n"
	knownbug.Always(t, func() error {
		return importsTwice(t, "nightowl", header+"1,Regret,2020-05-05 00:00:00,\n",
			header+"1,Edited,2020-05-05 00:00:00,2020-06-06 10:00:07\n")
	})
}

func TestKnownBugAnImportDoublesAnEditInATableWithoutIDs(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, func() error {
		return importsTwice(t, "unnumbered", "text,time\nRegret,2020-05-05 09:30:15\n",
			"text,time\nEdited,2020-05-05 09:30:15\n")
	})
}

package main

import (
	"strings"
	"testing"
)

func TestPeersShowsEachMembersVersion(t *testing.T) {
	t.Parallel()
	member, _ := memberOfNewNetwork(t)
	words := strings.Fields(newUser(t, "").run(0, "", "--version"))
	eventually(t, "all three give their version", func() bool {
		return strings.Count(member.run(0, "present", "peers"), "present  "+words[len(words)-1]+"\n") == 3
	})
}

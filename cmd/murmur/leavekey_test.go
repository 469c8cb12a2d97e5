package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAMemberLeavesByKey(t *testing.T) {
	t.Parallel()
	member := newUser(t, sharedPeers(t)[3].Dir)
	key := runJSON[api.Identity](member, "identity", "create", "keyleaver").Key
	member.run(0, "the profile and the identity", "leave", "--yes", "--as", key)
	member.run(1, "no identity named", "identity", "remove", "keyleaver", "--yes")
}

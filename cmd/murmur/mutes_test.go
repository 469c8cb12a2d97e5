package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAListOfMutesIsPublishedAndFollowed(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	pest := runJSON[api.Identity](there, "identity", "create", "pest").Key
	warden := runJSON[api.Identity](there, "identity", "create", "warden").Key
	here.run(0, "", "identity", "create", "follower")
	there.run(0, "saved", "post", "--as", "pest", "midges")
	here.run(0, "Nothing matches", "search", "midges -from:"+pest)

	there.run(2, "muted nobody", "mute-list", "publish", "--as", "warden")
	here.run(1, "no list of mutes", "mute-list", "follow", warden, "--as", "follower")
	there.run(0, "muted", "mute", pest, "--as", "warden")
	there.run(0, "saved: your public list has 1 key", "mute-list", "publish", "--as", "warden")
	here.run(0, "hides 1 key", "mute-list", "follow", warden, "--as", "follower")
	here.run(0, "The list of "+warden, "mute", "--as", "follower")

	here.run(0, "Nothing matches", "search", "midges", "--as", "follower")
	here.run(0, "1 result", "search", "midges", "--as", "follower", "--unmuted")
	here.run(0, "1 result", "search", "midges")
	for _, read := range [][]string{{"search", "midges"}, {"search", "-f", "midges"}, {"people", "pest"}, {"trending"}} {
		here.run(1, `no identity named "folower"`, append(read, "--as", "folower")...)
	}
	here.run(0, "not following", "mute-list", "unfollow", warden, "--as", "follower")
	here.run(0, "1 result", "search", "midges", "--as", "follower")
	there.run(0, "has 0 keys", "mute-list", "withdraw", "--as", "warden")
	here.run(0, "Nothing matches", "search", "has:mutes -has:withdrawn from:"+warden)
}

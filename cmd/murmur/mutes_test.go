package main

import (
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

func TestAListOfMutesIsPublishedAndFollowed(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	pest := runJSON[api.Identity](there, "identity", "create", "pest").Key
	warden := runJSON[api.Identity](there, "identity", "create", "warden").Key
	here.run(0, "", "identity", "create", "follower")
	post := runJSON[api.Receipt](there, "post", "--as", "pest", "midges")
	here.run(0, "Nothing matches", "search", "midges -from:"+pest)

	there.run(2, "muted nobody", "mute-list", "publish", "--as", "warden")
	here.run(1, "no list of mutes", "mute-list", "follow", warden, "--as", "follower")
	there.run(0, "muted", "mute", post.ID, "--as", "warden")
	there.run(0, pest, "mute", "--as", "warden")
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

func TestAUsernameStandsForAKeyOnlyIfNobodyElseHasIt(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	here.run(0, "", "identity", "create", "namer")
	here.run(1, "nobody is called @gnat", "mute", "@gnat", "--as", "namer")
	named := func(as, username string) string {
		key := runJSON[api.Identity](there, "identity", "create", as).Key
		there.run(0, "saved", "profile", "--as", as, "--username", username)
		return key
	}
	first := named("gnat1", "Gnat")
	named("gnat2", "gnatcatcher")
	here.run(0, "muted", "mute", "@gnat", "--as", "namer")
	here.run(0, first, "mute", "--as", "namer")
	here.run(0, "unmuted", "unmute", "@GNAT", "--as", "namer")
	second := named("gnat3", "gnat")
	here.run(2, second, "mute", "@gnat", "--as", "namer")
	here.run(0, "No key is muted", "mute", "--as", "namer")
}

func TestAUsernameTakesOffAListOnlySomebodyWhoIsOnIt(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	here.run(0, "", "identity", "create", "lister")
	listed := runJSON[api.Identity](there, "identity", "create", "moth1").Key
	stranger := runJSON[api.Identity](there, "identity", "create", "moth2").Key
	there.run(0, "saved", "profile", "--as", "moth2", "--username", "moth")
	for _, verb := range []string{"follow", "mute"} {
		here.run(0, "", verb, listed, "--as", "lister")
		here.run(1, stranger, "un"+verb, "@moth", "--as", "lister")
	}
	there.run(0, "saved", "profile", "--as", "moth1", "--username", "moth")
	for verb, none := range map[string]string{"follow": "Nobody is followed", "mute": "No key is muted"} {
		here.run(0, "", "un"+verb, "@moth", "--as", "lister")
		here.run(0, none, verb, "--as", "lister")
	}
}

func TestAListOfMutesIsNotChangedAsAKeyWhoseSecretIsElsewhere(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	key := runJSON[api.Identity](there, "identity", "create", "absent").Key
	here.run(0, "muted", "mute", strings.Repeat("ab", 32), "--as", key)
	for _, verb := range []string{"publish", "withdraw"} {
		here.run(1, "--key", "mute-list", verb, "--as", key)
	}
	there.run(0, "saved", "mute-list", "withdraw", "--as", key)
}

func TestTheJavaScriptModuleChangesAListOfMutes(t *testing.T) {
	t.Parallel()
	needNode(t)
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 5, Rate: "100/1m"})
	check(t, err)
	t.Cleanup(network.Close)
	host := newUser(t, t.TempDir())
	host.startNode("--client-only", "--join", network.Peers[0].Address(), "--gateway", "127.0.0.1:0")
	gateway := host.awaitGateway()
	runInNode(t, "mutes.test.mjs", gateway, gateway)
}

package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

func TestFollowingByTheCommand(t *testing.T) {
	peers := sharedPeers(t)
	there, here := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)
	idol := runJSON[api.Identity](there, "identity", "create", "idol").Key
	fan := runJSON[api.Identity](here, "identity", "create", "fan").Key
	post := runJSON[api.Receipt](there, "post", "--as", "idol", "encore")

	here.run(0, "Nobody is followed", "follow", "--as", "fan")
	here.run(0, "Anybody on the network can see", "follow", post.ID, "--as", "fan")
	here.run(0, "encore", "search", "from:following", "--as", "fan")
	there.run(0, "", "profile", "--as", "idol", "--username", "encoreidol")
	here.run(0, "You follow:", "people", "encoreidol", "--as", "fan")
	there.run(0, idol, "follow", "--as", fan)
	here.run(2, "give @NAME", "follow", "idol", "--as", "fan")
	here.run(1, "no identity named", "follow", idol, "--as", "fam")
	here.run(0, "saved: not following", "unfollow", idol, "--as", "fan")
	here.run(0, "Nothing matches", "search", "from:following", "--as", "fan")
	here.run(0, "Shards: none.", "search", "from:following", "--as", "fan")
}

func TestTheJavaScriptModuleFollows(t *testing.T) {
	t.Parallel()
	needNode(t)
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 5, Rate: "30/1m"})
	check(t, err)
	t.Cleanup(network.Close)
	host := newUser(t, t.TempDir())
	host.startNode("--client-only", "--join", network.Peers[0].Address(), "--gateway", "127.0.0.1:0")
	gateway := host.awaitGateway()
	runInNode(t, "follows.test.mjs", gateway, gateway)
}

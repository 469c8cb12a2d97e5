package main

import "testing"

func TestTrendingAndSuggestions(t *testing.T) {
	peers := sharedPeers(t)
	author, reader := newUser(t, peers[5].Dir), newUser(t, peers[6].Dir)
	for _, name := range []string{"puffin", "fulmar", "gannet"} {
		author.run(0, "", "identity", "create", name)
		author.run(0, "saved", "post", "--as", name, "Guillemots on the #Seacliff")
	}
	reader.run(0, "#seacliff  3 posts, by 3 authors", "trending")
	reader.run(0, "These have results: 'guillemots'", "search", "guillemot")
	reader.run(0, "These have results: 'seacliff guillemots'", "search", "seacliff", "gullemots")
	reader.run(0, "seacliff guillemots", "complete", "seacliff", "gu")
}

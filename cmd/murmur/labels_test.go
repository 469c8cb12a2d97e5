package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestRepliesAreFoundByTheirLabel(t *testing.T) {
	peers := sharedPeers(t)
	author, reader := newUser(t, peers[2].Dir), newUser(t, peers[3].Dir)
	reply := "reply:" + runJSON[api.Receipt](author, "post", "Cormorants?").ID
	author.run(0, "saved", "post", "--label", reply, "--label", "lang:en", "Shags, I think")
	author.run(0, "saved", "post", "--label", reply+",has:image")
	author.run(2, "is no label", "post", "--label", "colour:red", "Shags")
	author.run(2, "is no label", "post", "--label", "", "Shags")
	author.run(2, "ASCII", "post", "--label", "lang:en\n"+reply, "Shags")
	author.run(2, "", "post")

	reader.run(0, "2 results", "search", reply)
	reader.run(0, "  │ Shags, I think\n  labels "+reply+" lang:en\n", "search", reply, "lang:en")
	reader.run(2, "only narrows a search", "search", "has:image")
}

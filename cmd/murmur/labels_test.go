package main

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestRepliesAreFoundByTheirLabel(t *testing.T) {
	peers := sharedPeers(t)
	author, reader := newUser(t, peers[2].Dir), newUser(t, peers[3].Dir)
	reply := "reply:" + runJSON[api.Receipt](author, "post", "Cormorants?").ID
	author.run(0, "saved", "post", "--only-labels-given", "--label", reply, "--label", "lang:en", "Shags, I think")
	author.run(0, "saved", "post", "--label", reply+",has:image")
	author.run(2, "is no label", "post", "--label", "colour:red", "Shags")
	author.run(2, "is no label", "post", "--label", "", "Shags")
	author.run(2, "ASCII", "post", "--label", "lang:en\n"+reply, "Shags")
	author.run(2, "", "post")

	reader.run(0, "2 results", "search", reply)
	reader.run(0, "  │ Shags, I think\n  labels "+reply+" lang:en\n", "search", reply, "lang:en")
	reader.run(2, "only narrows a search", "search", "has:image")
}

func TestFiltersFindTheLinkMentionAndThreadOfAPost(t *testing.T) {
	peers := sharedPeers(t)
	author, reader := newUser(t, peers[2].Dir), newUser(t, peers[3].Dir)
	reader.run(0, "", "identity", "create", "gannet")
	reader.run(0, "saved", "profile", "--as", "gannet", "--username", "gannet_watch")
	first := runJSON[api.Receipt](reader, "post", "--as", "gannet", "Skerries: https://tides.example/skerries").ID
	second := runJSON[api.Receipt](author, "post", "--label", "reply:"+first, "Which ones?").ID
	author.run(0, "saved", "post", "--label", "reply:"+second, "The outer skerries?")
	author.run(0, "saved", "post", "Ask @Gannet_Watch")

	reader.run(0, "tides.example", "search", "skerries has:link")
	reader.run(0, "1 result", "search", "skerries -has:link")
	reader.run(0, "2 results", "search", "root:"+first)
	reader.run(0, "2 results", "search", "--as", "gannet", "to:me")
}

func TestARepeatMakesTheSamePostThoughItsMentionHasGainedABearer(t *testing.T) {
	author := newUser(t, sharedPeers(t)[2].Dir)
	post := func() (ids [2]string) {
		for i, flag := range []string{"--time=2020-02-03", "--request-id=puffin"} {
			ids[i] = runJSON[api.Receipt](author, "post", flag, "Seen by @puffin_watch").ID
		}
		return ids
	}
	first := post()
	author.run(0, "", "identity", "create", "puffin")
	author.run(0, "saved", "profile", "--as", "puffin", "--username", "puffin_watch")
	if again := post(); again != first {
		t.Errorf("the posts %s have become %s", first, again)
	}
}

package web_test

import (
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestTheLiveStreamsGapsAreFilled(t *testing.T) {
	peer := &scriptedPeer{answers: map[string]api.Answer[api.Post]{}, events: make(chan streamed)}
	peer.setPages("news", timeline(2))
	page := openScripted(t, peer)
	page.fill("#query", "news")
	peer.events <- streamed{Event: api.Event{Kind: api.EventCurrent}}

	peer.setPages("news", timeline(50))
	peer.events <- streamed{Event: api.Event{Kind: api.EventSkipped}}
	page.sees("#live-state", "too fast")
	page.sees("#summary", "50 posts ·")
	page.counts("#live-state:not(:empty)", 0)

	peer.events <- streamed{err: api.Errorf(api.ErrUnavailable, "no shard answers")}
	page.sees("#live-state", "may be missing: no shard answers")
	peer.setPages("news", timeline(53))
	peer.events <- streamed{Event: api.Event{Kind: api.EventCurrent}}
	page.sees("#summary", "53 posts ·")

	peer.events <- streamed{Event: api.Event{Kind: api.EventDeleted, ID: "post 53"}}
	page.sees("#results li:first-child", "post 52.")
}

func TestOfManyShardsTheMissingAreShown(t *testing.T) {
	answer := api.Answer[api.Post]{Partial: true, Results: timeline(1)}
	for i := range 300 {
		answer.Shards = append(answer.Shards, api.ShardAnswer{Term: fmt.Sprintf("from:%064x", i), State: api.Responded})
	}
	answer.Shards[200].State = api.Missing
	page := openScripted(t, &scriptedPeer{answers: map[string]api.Answer[api.Post]{"follows": answer}})
	page.fill("#query", "follows")
	page.sees(".shard.bad", "from:00000000… missing")
	page.sees(".shard", "and 295 more")
	page.picture("follows")
}

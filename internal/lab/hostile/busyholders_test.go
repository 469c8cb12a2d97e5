package hostile

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var postsASecond = flag.Int("posts", 60, "the rate at which strangers write to busy holders")

// wordsBesideOurs returns words with the same holders. Spread over those, a lane's posts earn no lanes.
func (w *world) wordsBesideOurs(n int) (words []string) {
	for i := 0; len(words) < n; i++ {
		if other := fmt.Sprint("w", i); w.replicas(shard.Word(other).Shard)[0] == w.replicas(wordShard())[0] {
			words = append(words, other)
		}
	}
	return words
}

// plantPage gives a word's holders a page of posts.
func (w *world) plantPage(holders []*device, word string) {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	for i := range api.DefaultLimit {
		post := must(signer.Post(time.Now().Add(-time.Duration(i+1)*time.Hour), fmt.Sprintf("%s %0100d", word, i)))
		w.plant(holders, shard.Entry{Shard: shard.Word(word).Shard, Record: post})
	}
}

// askForPages has readers and relays want twice the upload that a holder has, and returns how many pages they get.
func askForPages(ctx context.Context, holder *device, readers []*device, words []string) int {
	var calls sync.WaitGroup
	var pages atomic.Int64
	for i := 0; async.Sleep(ctx, 20*time.Millisecond); i++ {
		s := shard.Word(words[i/2%len(words)]).Shard
		read := wire.Read{Shard: s, High: shard.Top(), Limit: api.DefaultLimit, Relaying: i%2 == 0}
		request := wire.Request[wire.Read]{Body: read}
		calls.Go(func() {
			reply, _ := wire.ReadMethod.Call(ctx, readers[i%len(readers)].Client().Endpoint, holder.peer(), request)
			if reply.Serving {
				pages.Add(1)
			}
		})
	}
	calls.Wait()
	return int(pages.Load())
}

// A lane's holders may all be relays of a hot tag too. One of them stalls for a while.
func TestHoldersThatAreSwampedWithReadsSaveALanesPosts(t *testing.T) {
	const lasts, writers, readers = 15 * time.Second, 150, 20
	simulate(t, 60, func(w *world) {
		var clients []*device
		for range writers + readers {
			clients = append(clients, w.add(false))
		}
		words, holders := w.wordsBesideOurs(20), w.from(wordShard().Position())[:overlay.RoutePeers]
		written, read := words[:10], words[10:]
		for _, word := range read {
			w.plantPage(holders, word)
		}
		w.start()
		ctx, cancel := context.WithTimeout(w.ctx, lasts)
		defer cancel()
		pages, states := make(chan int), make(chan api.State)
		for _, holder := range holders {
			go func() { pages <- askForPages(ctx, holder, clients[writers:], read) }()
		}
		time.AfterFunc(lasts/5, func() { holders[1].host.SetState(simnet.Frozen) })
		time.AfterFunc(lasts/2, func() { holders[1].host.SetState(simnet.Awake) })

		posts := 0
		for ; async.Sleep(ctx, time.Second/time.Duration(*postsASecond)); posts++ {
			writer, text := clients[posts%writers], fmt.Sprint(written[posts%len(written)], slices.Repeat([]string{"-"}, 50))
			go func() { states <- must(writer.Publish(w.ctx, api.Draft{Text: text})).State }()
		}
		pending, served := 0, 0
		for range posts {
			if <-states != api.Saved {
				pending++
			}
		}
		for range holders {
			served += <-pages
		}
		w.Logf("%d of %d posts took over 2 s, and %d pages were served", pending, posts, served)
		if pending > posts/50 {
			w.Fail()
		}
	})
}

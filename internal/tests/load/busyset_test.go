package load_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func byPlaceFrom(s shard.Shard) func(a, b *Peer) int {
	return func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(s.Position()), b.PlaceFrom(s.Position())) }
}

// aimAtFirstRange returns so many words of that range that none gets lanes, and writers whose shards lie elsewhere.
func aimAtFirstRange(w *World, ranked []*Peer) (words []string, writers []*Peer) {
	rangeOf := func(s shard.Shard) int { return slices.Index(ranked, slices.MinFunc(ranked, byPlaceFrom(s))) }
	for i := 0; len(words) < 199; i++ {
		if word := fmt.Sprint("rain", i); rangeOf(shard.Word(word).Shard) == 0 {
			words = append(words, word)
		}
	}
	for len(writers) < 10 {
		p := w.AddWriter(-1)
		w.Save(p, api.Draft{Text: "hello"})
		key := Must(posting.ParseKey(Must(p.Identities(w.Ctx))[0].Key))
		own, gate := rangeOf(shard.Author(key, shard.Posts)), rangeOf(shard.Author(key, shard.Claims))
		if min(own, gate) >= 7 && max(own, gate) <= len(ranked)-ring.Replicas {
			writers = append(writers, p)
		} else {
			w.Kill(p)
		}
	}
	return words, writers
}

// The range takes a lane's 60 posts a second on a quarter of the usual upload. Without the losses it keeps up.
func TestABusySetThatLosesTwoReplicasGoesOnSaving(t *testing.T) {
	Long(t)
	InEmptyWorld(t, func(*node.Config) {}, func(t *testing.T, w *World) {
		const rate, seconds, lastSeconds = 60, 50, 10
		w.Grow(20)
		time.Sleep(30 * time.Second)
		ranked := slices.SortedFunc(slices.Values(w.Peers), byPlaceFrom(shard.Word("rain").Shard))
		w.RestartWith(ranked[:ring.Voters], 8*time.Second, func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 })
		w.Settle()
		words, writers := aimAtFirstRange(w, ranked)
		time.AfterFunc(5*time.Second, func() { w.Kill(ranked[1]) })
		time.AfterFunc(11*time.Second, func() { w.Kill(ranked[3]) })

		var posts sync.WaitGroup
		var savedAtOnce atomic.Int64
		for i := range seconds * rate {
			posts.Go(func() {
				draft := api.Draft{Text: words[i%len(words)] + " " + MarksFor(i) + strings.Repeat("!?", 60)}
				if Must(writers[i%len(writers)].Publish(w.Ctx, draft)).State == api.Saved && i/rate >= seconds-lastSeconds {
					savedAtOnce.Add(1)
				}
			})
			time.Sleep(time.Second / rate)
		}
		if posts.Wait(); savedAtOnce.Load() < lastSeconds*rate/4 {
			t.Fatalf("%d of the last %d posts were saved at once", savedAtOnce.Load(), lastSeconds*rate)
		}
		time.Sleep(20 * time.Second)
		for _, p := range writers {
			if left := len(Must(p.Pending(w.Ctx))); left > 0 {
				t.Errorf("a writer has %d posts pending, a minute after the losses", left)
			}
		}
	})
}

// The same range. Its sleepers wake over a thousand posts behind, while their stand-ins are still making their copies.
func TestABusyRangeGoesOnSavingAfterThreeNaps(t *testing.T) {
	Long(t)
	InEmptyWorld(t, func(*node.Config) {}, func(t *testing.T, w *World) {
		const rate, seconds, lastSeconds = 60, 60, 20
		w.Grow(20)
		time.Sleep(30 * time.Second)
		ranked := slices.SortedFunc(slices.Values(w.Peers), byPlaceFrom(shard.Word("rain").Shard))
		w.RestartWith(ranked[:ring.Voters], 8*time.Second, func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 })
		w.Settle()
		words, writers := aimAtFirstRange(w, ranked)
		for i, at := range []time.Duration{time.Second, 8 * time.Second, 16 * time.Second} {
			time.AfterFunc(at, func() { ranked[i].Host.SetState(simnet.Frozen) })
			time.AfterFunc(30*time.Second, func() { ranked[i].Host.SetState(simnet.Awake) })
		}
		pending := func() (n int) {
			for _, p := range writers {
				n += len(Must(p.Pending(w.Ctx)))
			}
			return n
		}

		var posts sync.WaitGroup
		before, receipts := 0, make([]api.Receipt, seconds*rate)
		for i := range receipts {
			if i == (seconds-lastSeconds)*rate {
				before = pending()
			}
			posts.Go(func() {
				draft := api.Draft{Text: words[i%len(words)] + " " + MarksFor(i) + strings.Repeat("!?", 60)}
				receipts[i] = Must(writers[i%len(writers)].Publish(w.Ctx, draft))
			})
			time.Sleep(time.Second / rate)
		}
		saved := lastSeconds*rate + before - pending()
		t.Logf("%d posts were pending after the naps, and %d were saved in the last %d s", before, saved, lastSeconds)
		if posts.Wait(); saved < lastSeconds*rate/2 {
			t.Fatal("that is under half of those that came")
		}
		w.Eventually("all posts are saved", func() bool { return pending() == 0 })
		w.Eventually("the sleepers have caught up", func() bool {
			return !slices.ContainsFunc(ranked, func(p *Peer) bool { return Must(p.Status(w.Ctx)).Role != api.Storing })
		})
		var ofFirstWord []api.Receipt
		for i := 0; i < len(receipts); i += len(words) {
			ofFirstWord = append(ofFirstWord, receipts[i])
		}
		w.Expect(words[0], ofFirstWord...)
	})
}

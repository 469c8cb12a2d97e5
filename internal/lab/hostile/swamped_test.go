package hostile

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plantUsualPosts gives the word's holders over a page of posts of the usual length, and returns the first page.
func (w *world) plantUsualPosts() (ids []string) {
	for i := range 2 * api.DefaultLimit {
		text := word + " " + rand.Text() + rand.Text() + rand.Text() + rand.Text() + rand.Text() + rand.Text()
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Duration(i+1)*time.Hour), text))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
		ids = append(ids, post.ID.String())
	}
	return ids[:api.DefaultLimit]
}

// swamp has a crowd search for the word with queries that no relay can merge. It returns the whole answers a second,
// once the holders have spent their bursts.
func (w *world) swamp(crowd []*device, perSecond int, want []string) int {
	const onset, seconds = 3, 4
	var searches sync.WaitGroup
	var whole, wrong atomic.Int64
	for i := range (onset + seconds) * perSecond {
		searches.Go(func() {
			switch found, partial := w.pages(crowd[i%len(crowd)], fmt.Sprint(word, " -none", i), 1); {
			case partial:
			case !slices.Equal(found, want):
				wrong.Add(1)
			case i >= onset*perSecond:
				whole.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	if searches.Wait(); wrong.Load() > 0 {
		w.Errorf("%d whole answers were wrong", wrong.Load())
	}
	w.Logf("%d whole answers a second, of %d", whole.Load()/seconds, perSecond)
	return int(whole.Load() / seconds)
}

func TestASwampedSetServesAsManyReadersAsItCan(t *testing.T) {
	for _, load := range []struct{ asked, whole int }{{90, 70}, {300, 60}} {
		t.Run(fmt.Sprint(load.asked), func(t *testing.T) {
			simulate(t, 2*relayNetwork, func(w *world) {
				crowd, saved := w.addCrowd(2*crowdSize), w.plantUsualPosts()
				w.start()
				if whole := w.swamp(crowd, load.asked, saved); whole < load.whole {
					w.Errorf("%d whole answers a second, not %d", whole, load.whole)
				}
				time.Sleep(time.Second)
				w.expect(saved)
			})
		})
	}
}

// The honest holders refuse the same readers, and the liars none.
func TestFourLiarsHideNothingFromTheReadersThatASwampedSetRefuses(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd, saved := w.addCrowd(2*crowdSize), w.plantUsualPosts()
		w.corrupt(w.holdersOf(wordShard())[:4], emptyPages())
		w.start()
		w.swamp(crowd, 90, saved)
	})
}

// lieBesideBusyHolders has four holders send empty pages, some refuse their records, and the rest keep silent.
func (w *world) lieBesideBusyHolders(busy int) error {
	holders, saved := w.holdersOf(wordShard()), w.plantUsualPosts()
	w.corrupt(holders[:4], emptyPages())
	w.corrupt(holders[4:4+busy], refuseRecords())
	w.ignoreReadsAt(holders[4+busy:])
	w.start()
	return w.silentlyWrong(saved)
}

func refuseRecords() []trick {
	return []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if read := c.request.Body; read.Shard == wordShard() && read.Limit > 0 && !read.Brief {
			return wire.Reply[wire.Page]{}, transport.ErrBusy
		}
		return c.honest()
	})}
}

func TestFourLiarsHideNoPostBesideTwoBusyHolders(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.lieBesideBusyHolders(2)) })
}

func TestKnownBugFourLiarsHideAPostBesideOneBusyHolder(t *testing.T) {
	simulate(t, 12, func(w *world) {
		err := w.lieBesideBusyHolders(1)
		knownbug.Always(t, func() error { return err })
	})
}

func TestLiarsThatAreTooBusyForAnInventedPostFlagNoWord(t *testing.T) {
	for name, c := range map[string]struct{ members, liars, silent int }{
		"two of seven": {12, 2, 0}, "one beside two sleepers": {12, 1, 2}, "two of five": {5, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.members, func(w *world) {
				holders := w.from(wordShard().Position())[:min(c.members, overlay.RoutePeers)]
				post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
				w.plant(holders, shard.Entry{Shard: wordShard(), Record: post})
				w.corrupt(holders[:c.liars], []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
					reply, err := c.honest()
					if read := c.request.Body; read.Shard != wordShard() || read.Limit == 0 {
						return reply, err
					} else if !read.Brief {
						return reply, transport.ErrBusy
					}
					reply.Body.Refs = append(reply.Body.Refs, wire.RefOf(posting.FirstAt(post.ID.Order()-1), post.Sum))
					return reply, err
				})})
				w.ignoreReadsAt(holders[len(holders)-c.silent:])
				w.start()
				w.expect([]string{post.ID.String()})
			})
		})
	}
}

package hostile

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// relayNetwork is large enough to have relays, and with crowdSize clients each contact is asked by a crowd.
	relayNetwork, crowdSize = 40, 60
	crowdPause              = 12 * time.Millisecond
)

func (w *world) addCrowd(size int) (crowd []*device) {
	for range size {
		crowd = append(crowd, w.add(false))
	}
	return crowd
}

// throng has the crowd take turns at something, about 80 times a second.
func throng(crowd []*device, lasts time.Duration, do func(*device)) {
	var all sync.WaitGroup
	defer all.Wait()
	for i := range int(lasts / crowdPause) {
		all.Go(func() { do(crowd[i%len(crowd)]) })
		time.Sleep(crowdPause)
	}
}

// countReads counts the pages of a shard that readers ask a peer for.
func countReads(s shard.Shard, reads *atomic.Int64) []trick {
	return []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if read := c.request.Body; read.Shard == s && read.Limit > 0 && !read.Relaying {
			reads.Add(1)
		}
		return c.honest()
	})}
}

// pages returns the ids on a query's first pages, and whether any was flagged.
func (w *world) pages(by *device, query string, n int) (ids []string, partial bool) {
	request := api.Request{Query: query}
	for range n {
		answer, err := by.Search(w.ctx, request)
		for _, post := range answer.Results {
			ids = append(ids, post.ID)
		}
		if partial = partial || answer.Partial || err != nil; answer.Next == nil {
			break
		}
		request.Cursor = *answer.Next
	}
	return ids, partial
}

func TestACrowdReadsTwoPagesWithoutTheReplicas(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var reads atomic.Int64
		crowd := w.addCrowd(crowdSize)
		w.corrupt(w.replicas(wordShard())[:1], countReads(wordShard(), &reads))
		w.start()
		saved := w.publish(2*api.DefaultLimit + 10)
		time.Sleep(due)
		search := func(by *device) {
			if found, partial := w.pages(by, word, 2); partial || !slices.Equal(found, saved[:2*api.DefaultLimit]) {
				w.Errorf("found %d posts, partial %v", len(found), partial)
			}
		}
		throng(crowd, 2*time.Second, func(by *device) { w.pages(by, word, 1) })
		reads.Store(0)
		throng(crowd, 5*time.Second/4, search)
		if n := reads.Load(); n > 10 {
			w.Errorf("a replica was asked for %d of 208 pages", n)
		}
	})
}

// A contact judges a rate only by six different askers, so that one peer cannot wake a tree. Among
// a dozen, some contacts never see as many, and their readers still go to the replicas.
func TestADozenBusyReadersGetWholePagesMostlyFromRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var reads, flagged atomic.Int64
		dozen := w.addCrowd(12)
		w.corrupt(w.replicas(wordShard())[:1], countReads(wordShard(), &reads))
		w.start()
		saved := w.publish(2*api.DefaultLimit + 10)
		time.Sleep(due)
		throng(dozen, 2*time.Second, func(by *device) { w.pages(by, word, 1) })
		reads.Store(0)
		throng(dozen, 4*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 2); partial {
				flagged.Add(1)
			} else if !slices.Equal(found, saved[:2*api.DefaultLimit]) {
				w.Errorf("found %d posts, and did not say that any is lacking", len(found))
			}
		})
		if reads.Load() > 333 || flagged.Load() > 10 {
			w.Errorf("a replica was asked for %d of 666 pages, and %d of 333 searches were flagged", reads.Load(), flagged.Load())
		}
	})
}

func TestARelayCannotLeaveAnAnswerWithoutItsResponders(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		relaying := slices.DeleteFunc(withholdPages(lostResponders()), func(t trick) bool { return t.code != wire.RelayMethod.Code })
		w.corrupt([]*device{members[relayNetwork-14], members[relayNetwork-17]}, relaying)
		w.start()
		// New posts fill the page, so one relay's is enough.
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			throng(crowd, 5*time.Second, func(by *device) {
				if slices.Index(crowd, by)%4 == 0 {
					_, _ = by.Publish(w.ctx, api.Draft{Text: word}) // the searches below show what came of it
				}
			})
		})
		time.Sleep(2 * time.Second)
		var whole atomic.Int64
		throng(crowd, 3*time.Second, func(by *device) {
			if answer, err := by.Search(w.ctx, api.Request{Query: word}); err == nil && !answer.Partial {
				if whole.Add(1); len(answer.Shards[0].Responders) < ring.Quorum {
					w.Errorf("a whole answer names %d responders", len(answer.Shards[0].Responders))
				}
			}
		})
		if whole.Load() < 200 {
			w.Errorf("%d of 250 answers were whole", whole.Load())
		}
	})
}

func TestAQuorumOfRelaysCannotLeaveAnAnswerWithoutItsResponders(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		var relayed, responded atomic.Int64
		w.corrupt(w.members, slices.DeleteFunc(onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			relayed.Add(1)
			lostResponders().apply(read, page)
		}), func(t trick) bool { return t.code != wire.RelayMethod.Code }))
		w.start()
		w.publish(1)
		time.Sleep(due)
		throng(crowd, 4*time.Second, func(by *device) {
			answer, err := by.Search(w.ctx, api.Request{Query: word})
			if err != nil {
				w.Error(err)
			} else if account := answer.Shards[0]; account.State == api.Responded {
				if responded.Add(1); len(account.Responders) < ring.Quorum {
					w.Errorf("a shard responded with %d responders", len(account.Responders))
				}
			}
		})
		// The rest are flagged, because routes leave the replicas out once the crowd has been seen.
		if responded.Load() < 20 || relayed.Load() < 100 {
			w.Errorf("the relays sent %d pages, and the shard responded in %d of 333 answers", relayed.Load(), responded.Load())
		}
	})
}

func TestRelaysCannotWithhold(t *testing.T) {
	for _, kind := range concealments() {
		t.Run(kind.name, func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				// Two feed other relays, and two serve readers.
				members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
				var relayed atomic.Int64
				liars := append([]*device{members[relayNetwork-3], members[relayNetwork-14]}, members[relayNetwork/2:][:2]...)
				w.corrupt(liars, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
					relayed.Add(1)
					kind.apply(read, page)
				}))
				w.start()
				saved := w.publish(api.DefaultLimit + 5)
				time.Sleep(due)
				var flagged atomic.Int64
				throng(crowd, 3*time.Second, func(by *device) {
					if found, partial := w.pages(by, word, 1); partial {
						flagged.Add(1)
					} else if !slices.Equal(found, saved[:api.DefaultLimit]) {
						w.Errorf("found %d posts, and did not say that any is lacking", len(found))
					}
				})
				if relayed.Load() < 20 || flagged.Load() > 2 {
					w.Errorf("the hostile relays sent %d pages, and %d of 250 answers were flagged", relayed.Load(), flagged.Load())
				}
			})
		})
	}
}

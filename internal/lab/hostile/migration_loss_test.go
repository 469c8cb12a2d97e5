package hostile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const oldPosts = 12

// acceptLossOfOldPosts upgrades without the holders of an author's shard, and accepts their loss.
func acceptLossOfOldPosts(w *world) (away, rest []*device) {
	w.rules.Rate, w.rules.Period = 4, time.Minute
	for _, post := range w.plantFirstRelease(oldPosts, 0) {
		w.plantOnHolders(shard.Entry{Shard: w.writersShard(), Record: post})
	}
	near := w.from(w.writersShard().Home)
	away, rest = near[:overlay.RoutePeers], near[overlay.RoutePeers:]
	setState(away, simnet.Asleep)
	w.start()
	time.Sleep(2 * time.Minute)
	for _, d := range rest {
		w.check(d.AcceptLoss(w.ctx))
	}
	time.Sleep(time.Minute)
	return away, rest
}

// gapsOfLateTerms fails if an answer lacks an old post and does not say so. It returns what each term's says.
func (w *world) gapsOfLateTerms() (said []string) {
	w.Helper()
	for _, query := range []string{"obrien", "#web3"} {
		answer := must(w.reader.Search(w.ctx, api.Request{Query: query, Limit: api.DefaultLimit}))
		switch _, gap := answer.Gap(); {
		case answer.Partial:
			said = append(said, "partial")
		case gap != "":
			said = append(said, string(gap))
		case len(answer.Results) < oldPosts:
			w.Fatalf("%s is whole, names no gap, and has %d of %d posts", query, len(answer.Results), oldPosts)
		}
	}
	return said
}

func (w *world) awaitNoGaps(within time.Duration) {
	w.Helper()
	for began := time.Now(); len(w.gapsOfLateTerms()) > 0; time.Sleep(time.Second) {
		if time.Since(began) > within {
			w.Fatalf("the late terms still say %v", w.gapsOfLateTerms())
		}
	}
}

func TestWordsNameALossThatTheMigrationPassedUntilItIsFound(t *testing.T) {
	simulate(t, 30, func(w *world) {
		away, rest := acceptLossOfOldPosts(w)
		expectAccepted := func(when string) {
			if said := w.gapsOfLateTerms(); !slices.Equal(said, []string{"accepted", "accepted"}) {
				w.Fatalf("%s the late terms say %v", when, said)
			}
		}
		expectAccepted("once the loss is accepted")
		for _, d := range rest {
			w.restart(d)
			time.Sleep(due)
			w.gapsOfLateTerms()
		}
		time.Sleep(time.Minute)
		expectAccepted("after restarts")
		setState(away, simnet.Awake)
		w.awaitNoGaps(4 * time.Minute)
	})
}

func TestOldPostsGainTheirLateTermsThoughTheirReturnersStopAtOnce(t *testing.T) {
	simulate(t, 30, func(w *world) {
		away, _ := acceptLossOfOldPosts(w)
		setState(away, simnet.Awake)
		time.Sleep(20 * time.Second)
		for _, d := range away {
			w.check(d.Shutdown(w.ctx))
			w.gapsOfLateTerms()
		}
		w.awaitNoGaps(6 * time.Minute)
	})
}

// The posts are five periods' worth.
func TestTheMigrationWaitsForNoLoans(t *testing.T) {
	for _, members := range []int{3, 7, 30} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, members, func(w *world) {
				w.rules.Rate, w.rules.Period = 3, time.Minute
				posts := w.plantFirstRelease(15, 3)
				w.start()
				w.expectFlagUntilFound("obrien", 15, 40*time.Second)
				time.Sleep(10 * time.Second)
				w.expectUnderLateTerms(posts[:15])
			})
		})
	}
}

func TestTheMigrationLeavesNoCopyThatADeleteMisses(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.barVisits(func(anyCall) bool { return false })
		posts := w.plantFirstRelease(3, 0)
		w.start()
		w.expectFlagUntilFound("obrien", len(posts), time.Minute)
		time.Sleep(due)
		for _, post := range posts {
			must(w.writer.Delete(w.ctx, post.ID.String(), ""))
		}
		time.Sleep(90 * time.Second)
		for i, d := range w.members {
			w.check(d.store.View(func(tx store.Reader) error {
				tx.Ascend(store.Postings, nil, nil, func(_, value []byte) bool {
					hasText := bytes.Contains(value, []byte(posts[0].Text))
					if hasText {
						w.Errorf("member %d still has the text", i)
					}
					return !hasText
				})
				return nil
			}))
		}
	})
}

func TestADeleteWinsOverAVisitToItsLateTermAtAnyMoment(t *testing.T) {
	simulate(t, apart, func(w *world) {
		opens := time.Now().Add(due + 2*time.Second)
		w.barVisits(func(anyCall) bool { return time.Now().Before(opens) })
		posts := w.plantFirstRelease(20, 0)
		w.start()
		for _, post := range posts[2:] {
			time.Sleep(time.Second)
			w.misbehaving.Go(func() { must(w.writer.Delete(w.ctx, post.ID.String(), "")) })
		}
		time.Sleep(time.Minute)
		w.expectUnderLateTerms(posts[:2])
	})
}

// They say what the honest replicas of a range with much to do would.
func TestKnownBugThreeReplicasOfOneRangeKeepAllWordsFlaggedAfterAnUpgrade(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		w.plantFirstRelease(1, 0)
		liars := w.replicas(w.writersShard())[:3]
		w.corrupt(liars, shun(transport.ErrBusy, always, wire.MigratedMethod.Code))
		for _, d := range liars {
			d.rash = true
		}
		w.start()
		knownbug.Always(w.T, func() error { return awaitMigration(w, "ferry", func() {}) })
	})
}

// The last holders of the author's shard have missed the delete, and all that have it miss the upgrade.
func TestADeleteThatReturnsFromALossReachesItsPostsLateTerms(t *testing.T) {
	for _, stale := range []int{2, 3} { // fewer than three take a post there by loans
		t.Run(fmt.Sprint(stale), func(t *testing.T) {
			simulate(t, 30, func(w *world) {
				w.rules.Rate, w.rules.Period = 4, time.Minute
				isShown := func(term string) bool {
					found, _ := w.search(w.reader, term)
					return len(found) > 0
				}
				key, post := (&shard.Entry{Shard: w.writersShard(), Record: w.plantFirstRelease(0, 1)[0]}).Encode()
				near := w.from(w.writersShard().Home)
				away, rest := near[:overlay.RoutePeers-stale], near[overlay.RoutePeers-stale:]
				for _, d := range rest[:stale] {
					w.check(d.store.Update(func(tx store.Writer) error { return tx.Put(store.Postings, key[:], post) }))
				}
				setState(away, simnet.Asleep)
				w.start()
				time.Sleep(2 * time.Minute)
				for _, d := range rest {
					w.check(d.AcceptLoss(w.ctx))
				}
				for began := time.Now(); !isShown("obrien"); time.Sleep(due) {
					if time.Since(began) > 5*time.Minute {
						w.Fatal("the post has not gained its late terms")
					}
				}
				setState(away, simnet.Awake)
				if time.Sleep(2 * time.Minute); isShown("obrien") || isShown("#web3") {
					w.Error("a late term still shows the deleted post")
				}
			})
		})
	}
}

package hostile

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestTwoReplicasCannotWithhold(t *testing.T) {
	for _, kind := range concealments() {
		t.Run(kind.name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				w.corrupt(w.replicas(wordShard())[:2], withholdPages(kind), dropWrites(), falseSummaries())
				w.start()
				saved := w.publish(api.DefaultLimit + 5)
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

func TestTwoSilentReplicasStopNothing(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Claims))[:2], keepSilent())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

// After a restart of every peer a range waits for all five replicas, but not for ever.
func TestASilentReplicaCannotKeepARangeDownAfterARestart(t *testing.T) {
	simulate(t, 8, func(w *world) {
		silent := w.replicas(wordShard())[:1]
		w.corrupt(silent, keepSilent())
		silent[0].rash = true
		w.start()
		time.Sleep(2 * time.Minute)
		w.publish(1)
	})
}

func addresses(devices ...*device) (addrs []netip.AddrPort) {
	for _, d := range devices {
		addrs = append(addrs, d.host.Addr())
	}
	return addrs
}

// With two false acknowledgements a saved post is on one honest disk, and must spread from there
// whatever the other two say in their summaries.
func TestAPostOnOneHonestReplicaSpreads(t *testing.T) {
	simulate(t, 16, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], withholdPages(concealments()[0]), dropWrites(), falseSummaries())
		w.start()
		w.net.Cut(addresses(w.writer), addresses(replicas[3:]...))
		saved := w.publish(3)
		time.Sleep(due)
		w.expectStored(saved)
		w.net.Cut(addresses(w.reader), addresses(replicas[2]))
		w.expect(saved)
	})
}

func TestTwoFalseAcknowledgementsSaveNothing(t *testing.T) {
	simulate(t, 16, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], dropWrites())
		w.corrupt(replicas[2:], makeExcuses(), []trick{on(wire.WriteMethod, func(writeCall) (none wire.Reply[wire.Written], _ error) {
			return none, transport.ErrSilent
		})})
		w.start()
		if receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word}); err != nil || receipt.State != api.Pending {
			w.Fatalf("a post on no disk is %q: %v", receipt.State, err)
		}
	})
}

func TestDeletedPostsStayDeleted(t *testing.T) {
	// A page gives a few tombstones in full, and more than that as marks.
	for name, deleted := range map[string]int{"by tombstones": 1, "by marks": 2 * wire.FewShadows} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				// These two are asked for references only, so the honest ones send whole pages.
				replicas := w.replicas(wordShard())
				w.corrupt([]*device{replicas[2], replicas[4]}, resurrect())
				w.start()
				saved := w.publish(api.DefaultLimit + deleted)
				for _, id := range saved[:deleted] {
					if state, err := w.writer.Delete(w.ctx, id, ""); state != api.Saved {
						w.Fatalf("a delete is %q: %v", state, err)
					}
				}
				time.Sleep(due)
				if w.coalition.graves.Len() != deleted {
					w.Fatal("the hostile replicas did not keep the posts")
				}
				w.expect(saved[deleted:])
				for _, d := range honestOf(w.replicas(wordShard())) {
					for _, e := range w.entries(d, wordShard()) {
						if e.Record.Kind == posting.Post && w.coalition.graves.Contains(e.Record.ID) {
							w.Fatal("repair brought a deleted post back")
						}
					}
				}
			})
		})
	}
}

func (w *world) rename(username string) uint64 {
	w.Helper()
	receipt, err := w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: username})
	if err != nil || receipt.State != api.Saved {
		w.Fatalf("a profile is %q: %v", receipt.State, err)
	}
	time.Sleep(due)
	return receipt.Version
}

func (w *world) expectProfile(version uint64) {
	w.Helper()
	answer, err := w.reader.Profile(w.ctx, w.writer.author().String())
	if err != nil || len(answer.Results) != 1 || answer.Results[0].Version != version {
		w.Fatalf("got %d profiles, and not version %d alone: %v", len(answer.Results), version, err)
	}
}

func TestTwoReplicasCannotShowAnOldProfile(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.People))[:2], resurrect())
		w.start()
		w.rename("ada")
		w.expectProfile(w.rename("grace"))
	})
}

func TestTwoReplicasCannotShowAnOldName(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(shard.Username("ada").Shard)[:2], resurrect())
		w.start()
		w.rename("ada")
		w.rename("grace")
		answer, err := w.reader.People(w.ctx, api.Request{Query: "ada"})
		if err != nil || answer.Partial || len(answer.Results) > 0 || w.coalition.graves.Len() == 0 {
			w.Errorf("the old name has %d results (partial: %t): %v", len(answer.Results), answer.Partial, err)
		}
	})
}

func TestASeenProfileNeverGoesBack(t *testing.T) {
	simulate(t, 8, func(w *world) {
		replicas := w.replicas(shard.Author(w.writer.author(), shard.People))
		w.corrupt(replicas, resurrect())
		w.start()
		w.rename("ada")
		newest := w.rename("grace")
		old, ok := w.coalition.graves.Get(posting.ID(w.writer.author()))
		if !ok {
			w.Fatal("the hostile replicas did not keep the old profile")
		}
		w.coalition.graves.Purge()
		w.expectProfile(newest)
		w.coalition.graves.Add(old.Record.ID, old)
		w.expectProfile(newest)
	})
}

func TestInventedHandoversHideNothing(t *testing.T) {
	for _, kind := range inventions() {
		t.Run("one replica: "+kind.name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				saved := w.publishAmid(1, kind)
				before := w.reader.Stats().Requests
				w.expect(saved)
				w.expectStored(saved)
				if requests := w.reader.Stats().Requests[transport.Search] - before[transport.Search]; requests > 10*requestsPerSearch {
					w.Errorf("ten searches took %d requests", requests)
				}
			})
		})
		t.Run("two replicas: "+kind.name, func(t *testing.T) {
			simulate(t, 12, func(w *world) { w.expect(w.publishAmid(2, kind)) })
		})
	}
}

// requestsPerSearch is enough for one lookup and one round, with some repeats.
const requestsPerSearch = 16

// publishAmid publishes before and after inventors have had time to spread their hand-overs.
func (w *world) publishAmid(inventors int, kind invention) []string {
	w.corrupt(w.replicas(wordShard())[:inventors], inventHandovers(kind))
	w.start()
	first := w.publish(3)
	time.Sleep(2 * due)
	saved := append(w.publish(3), first...)
	time.Sleep(due)
	return saved
}

// A set that has re-formed flags its pages for a day, so no quorum is sure that a mark has no proof.
func TestFalseMarksHideNothingWhileASetIsInDoubt(t *testing.T) {
	simulate(t, 8, func(w *world) {
		holders := w.from(wordShard().Position())
		w.corrupt(holders[:1], withholdPages(concealments()[slices.IndexFunc(concealments(), func(c concealment) bool { return c.name == "false marks" })]))
		w.corrupt(holders[:3], onPages(func(_ *agent, _ *wire.Read, page *wire.Page) { page.Partial = true }))
		w.reader.host.SetLink(simnet.Link{Delay: hostileDelay}) // so quick that no contact starts its reads
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.net.Cut(addresses(w.reader), addresses(holders[3:7]...))
		for range 10 {
			if found, partial := w.search(w.reader, word); !partial || !slices.Equal(found, saved) {
				w.Fatalf("found %d of 3 posts (partial: %t)", len(found), partial)
			}
		}
	})
}

package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// sendOnlyReferences is what an honest peer does when it is short of upload.
func sendOnlyReferences() []trick {
	serve := func(c readCall) (none wire.Reply[wire.Page], _ error) {
		if !c.request.Body.Brief {
			return none, transport.ErrBusy
		}
		return c.honest()
	}
	return []trick{on(wire.ReadMethod, serve), on(wire.RelayMethod, serve)}
}

func (w *world) expectFlaggedOr(ids []string) {
	w.Helper()
	if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, ids) {
		w.Fatalf("found %d of %d posts, and no flag", len(found), len(ids))
	}
}

// Empty pages reach furthest, so they would be the quorum if any three could.
func TestAStandbyDoesNotOutvoteReplicasThatAnswered(t *testing.T) {
	simulate(t, 12, func(w *world) {
		holders := w.from(wordShard().Position())
		w.corrupt([]*device{holders[0], holders[1], holders[5]}, withholdPages(concealments()[0]))
		w.corrupt([]*device{holders[2], holders[3], holders[4], holders[6]}, sendOnlyReferences())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expectFlaggedOr(saved)
	})
}

func TestOneReplicasFalseMarksCostOneRequestEachAndNoFlag(t *testing.T) {
	simulate(t, 8, func(w *world) {
		marked, proofs := make(chan struct{}, 100), make(chan struct{}, 100)
		w.corrupt(w.replicas(wordShard())[:1], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.Proofs {
				proofs <- struct{}{}
			} else if len(page.Records) > 0 {
				marked <- struct{}{}
			}
		}), withholdPages(concealments()[5]))
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
		if len(marked) == 0 || len(proofs) != len(marked) {
			w.Errorf("%d pages with false marks drew %d requests for proofs", len(marked), len(proofs))
		}
	})
}

// Three withholders are beyond the promise, but a reader who has heard of a post asks for it.
func TestAReplicaThatRefersToAPostIsHeardOut(t *testing.T) {
	simulate(t, 8, func(w *world) {
		replicas := w.replicas(wordShard())
		slowly := onPages(func(*agent, *wire.Read, *wire.Page) { time.Sleep(honestDelay) })
		w.corrupt(replicas[:3], withholdPages(concealments()[0]), slowly)
		w.corrupt(replicas[3:4])
		w.corrupt(replicas[4:], keepSilent())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

// So does one whose quorum has answered with nothing, or with pages that differ, if a fourth replica is not late.
func TestAMeagreQuorumWaitsForAFourthReplica(t *testing.T) {
	empty, thinned := concealments()[0], concealments()[1]
	oldest := concealment{apply: func(_ *wire.Read, page *wire.Page) {
		page.Records, page.Refs = page.Records[max(len(page.Records)-1, 0):], page.Refs[max(len(page.Refs)-1, 0):]
	}}
	for name, kinds := range map[string][]concealment{"nothing": {empty, empty, empty}, "pages that differ": {thinned, thinned, oldest}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				for i, kind := range kinds {
					w.corrupt(w.replicas(wordShard())[i:i+1], withholdPages(kind))
					w.replicas(wordShard())[i].host.SetLink(simnet.Link{Delay: honestDelay - hostileDelay})
				}
				w.start()
				saved := w.publish(10)
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

func TestAnAccompliceIsNoFourthReplica(t *testing.T) {
	simulate(t, 8, func(w *world) {
		holders := w.from(wordShard().Position())
		liars := []*device{holders[0], holders[1], holders[2], holders[5]}
		var named lease.Set
		for _, d := range liars {
			named = append(named, d.peer())
		}
		w.corrupt(liars, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			return wire.Reply[wire.Page]{Serving: true, Set: named, Body: emptyPage(&c.request.Body)}, nil
		})})
		w.reader.host.SetLink(simnet.Link{Delay: hostileDelay})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

// These three say at once that they have the post, while its admission is slow to come.
func TestFalseAnswersToOffersKeepNoPostFromHonestReplicas(t *testing.T) {
	simulate(t, 150, func(w *world) {
		w.rules.Sparse = true
		w.corrupt(w.replicas(wordShard())[:3], dropWrites(), falseSummaries())
		for _, d := range w.replicas(shard.Author(w.writer.author(), shard.Claims)) {
			d.host.SetLink(simnet.Link{Delay: 4 * honestDelay})
		}
		w.start()
		saved := w.publish(3)
		time.Sleep(time.Second)
		w.expectStored(saved)
	})
}

func TestAShardWithoutLeasesIsLeftForTheNextTermAtOnce(t *testing.T) {
	simulate(t, 8, func(w *world) {
		declined := make(chan struct{}, 100)
		w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.request.Body.Shard != wordShard() {
				return c.honest()
			}
			declined <- struct{}{}
			return wire.Reply[wire.Page]{}, nil
		})})
		w.reader.host.SetLink(simnet.Link{Delay: hostileDelay}) // so quick that no contact starts its reads
		w.start()
		answer, err := w.reader.Search(w.ctx, api.Request{Query: word + " sea"})
		w.check(err)
		if !answer.Partial || !answer.Shards[0].Covered || len(declined) > overlay.RoutePeers {
			w.Errorf("after %d refusals: %+v", len(declined), answer)
		}
	})
}

func TestReplicasThatContradictTheContactsMustWaitForTheOthers(t *testing.T) {
	simulate(t, 16, func(w *world) {
		members := w.from(wordShard().Position())
		var strangers lease.Set
		for _, d := range slices.Concat(members[:3], members[10:12]) {
			strangers = append(strangers, d.peer())
		}
		// Their pages agree and are not empty, so only the set gives them away.
		w.corrupt(members[:3], withholdPages(concealments()[1]), []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			reply.Set = strangers
			return reply, err
		})})
		w.start()
		saved := w.publish(10)
		time.Sleep(due)
		w.expect(saved)
	})
}

func TestPagesThatMayPredateADuePostDoNotCount(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.members, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			*page = emptyPage(read)
			page.AgeMS = uint32(due.Milliseconds())
		}))
		w.start()
		saved := w.publish(1)
		time.Sleep(due)
		w.expectFlaggedOr(saved)
	})
}

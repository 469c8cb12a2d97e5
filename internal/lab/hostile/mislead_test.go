package hostile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// surround makes one of a client's contacts lie, and gives it accomplices, of which no shard has three.
func (w *world) surround(lie routeLie) {
	var liars sync.Map // for each client, the first accomplice that it asked
	lying := lieAboutRoutes(lie)[0]
	members := w.from(wordShard().Position())
	w.corrupt([]*device{members[9], members[12], members[15]}, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		if liar, _ := liars.LoadOrStore(c.from.ID, c.agent); liar != c.agent {
			return c.honest()
		}
		reply, err := lying.serve(c.ctx, c.agent, c.from, c.request, func() (any, error) { return c.honest() })
		return reply.(overlay.LookupReply), err
	})})
}

func (w *world) requireLured() {
	w.Helper()
	if !w.coalition.lures.Contains(lureKey{w.reader.peer().ID, wordShard().Position()}) {
		w.Fatal("the reader never asked the liar")
	}
}

func TestOneContactCannotMisleadReadersOrWriters(t *testing.T) {
	for _, lie := range routeLies() {
		t.Run(lie.name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				w.surround(lie)
				w.start()
				saved := w.publish(10)
				time.Sleep(due)
				w.expect(saved)
				w.expectStored(saved)
				w.requireLured()
			})
		})
	}
}

// Claims go to a gate's replicas in turn, and on a slow link five more turns outlast the caller's patience.
func TestPeersThatALiarNamesTakeNoTurnsFromAGatesReplicas(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.surround(routeLies()[0])
		w.writer.Delay = 50 * time.Millisecond
		w.writer.host.SetLink(simnet.Link{Delay: w.writer.Delay})
		w.start()
		w.publish(20)
	})
}

func TestOneContactAndOneReplicaCannotHidePosts(t *testing.T) {
	for _, lie := range routeLies() {
		t.Run(lie.name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				w.surround(lie)
				w.corrupt(w.replicas(wordShard())[4:])
				w.start()
				saved := w.publish(10)
				time.Sleep(due)
				w.expect(saved)
				w.requireLured()
			})
		})
	}
}

func TestTwoReplicasCannotBringInAccomplices(t *testing.T) {
	simulate(t, 16, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt(members[:2], withholdPages(concealments()[0]), lieAboutSets())
		w.corrupt(members[10:13])
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

func TestLiesAboutTimeAndSizeChangeNothing(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:2], lieAboutStatus())
		w.start()
		time.Sleep(time.Minute)
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
		for _, d := range honestOf(w.all) {
			if status, _ := d.Status(w.ctx); len(status.Problems) > 0 {
				w.Errorf("a peer believes in %v", status.Problems)
			}
		}
	})
}

func TestTwoVotesEvictNobody(t *testing.T) { testVotes(t, 2, voteAgainstLive()) }

// Three votes are enough against a member that is silent, so each peer must ask it too.
func TestThreeVotesEvictNobody(t *testing.T) { testVotes(t, 3, voteAgainstLive()) }

// A member's vote against itself is a resignation, which nobody checks by a probe.
func TestAForgedResignationEvictsNobody(t *testing.T) {
	testVotes(t, 1, every(time.Second, func(ctx context.Context, a *agent) {
		near := a.Overlay.View().Successors(a.position+1, 2)
		table, _ := ask(ctx, a, overlay.ExchangeMethod, near[0].Peer, overlay.Exchange{Span: overlay.Span{Parts: 1}, Wanted: 1, Center: a.position, Limit: 8})
		for _, fact := range table.Facts {
			vote := overlay.SignVote(a.signer.Network, a.signer.Secret, fact.Record)
			if vote.Voter = fact.Record.Peer.ID; vote.Voter != a.self.ID {
				fact.Votes, fact.Evicted = []overlay.Vote{vote}, true
				_, _ = ask(ctx, a, overlay.TellMethod, near[1].Peer, overlay.Tell{Facts: []overlay.Fact{fact}}) // the views show what came of it
			}
		}
	}))
}

func testVotes(t *testing.T, voters int, votes []trick) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.from(wordShard().Position())[3:][:voters], votes)
		w.start()
		for range 3000 {
			time.Sleep(10 * time.Millisecond)
			for _, d := range honestOf(w.members) {
				if n := len(d.Client().Overlay.View().Members); n != len(w.members) {
					w.Fatalf("a peer knows %d of %d members", n, len(w.members))
				}
			}
		}
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
	})
}

func TestFalseRulingsNeitherRefuseNorDelay(t *testing.T) {
	for name, verdict := range map[string]wire.Verdict{
		"unknown": wire.Unknown, "false signature": wire.Signed, "free": wire.SignedFree, "taken": wire.Taken,
		"full": wire.Full, "wait": wire.Wait, "superseded": wire.Superseded, "wrong period": wire.WrongPeriod,
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				w.rules.Rate = 4
				w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Claims))[:2], forgeRulings(verdict))
				w.start()
				saved := w.publish(w.rules.Rate)
				w.expectRefusal(w.writer)
				time.Sleep(due)
				w.expect(saved)
			})
		})
	}
}

func (w *world) expectRefusal(by *device) {
	w.Helper()
	receipt, err := by.Publish(w.ctx, api.Draft{Text: word})
	if limited, ok := errors.AsType[*api.RateLimitError](err); !ok || limited.RetryAfter <= 0 || limited.RetryAfter > w.rules.Period {
		w.Fatalf("a post over the rate is %q, not refused with a time to retry: %v", receipt.State, err)
	}
}

// Their word would make replicas of the accomplices, if honest contacts did not name nearer peers.
func TestTwoContactsCannotSkipTheNearerReplicas(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var lying atomic.Bool
		members, lie := w.from(wordShard().Position()), lieAboutRoutes(routeLies()[0])[0]
		w.corrupt(members[9:11], []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			if !lying.Load() {
				return c.honest()
			}
			reply, err := lie.serve(c.ctx, c.agent, c.from, c.request, func() (any, error) { return c.honest() })
			return reply.(overlay.LookupReply), err
		})})
		w.corrupt(members[11:12])
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		lying.Store(true)
		w.expect(saved)
		w.requireLured()
	})
}

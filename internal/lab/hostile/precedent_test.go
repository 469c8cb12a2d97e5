package hostile

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPrecedentDoesNotStandInForAnAdmission(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], dropWrites(), falseSummaries())
		w.start()
		a := replicas[0].agent
		s := w.falseWrite(replicas[4], a.post(time.Now(), word), wire.Pass{})
		_, _ = ask(w.ctx, a, wire.SummonMethod, s.Replica, s) // what counts is whether it stores the post
		if votes := w.votesOn(s); votes > 0 {
			w.Errorf("%d jurors have voted against a replica that refused a post without an admission", votes)
		}
		time.Sleep(due)
		if found, _ := w.search(w.reader, word); len(found) > 0 {
			w.Error("a search finds a post that no gate has seen")
		}
	})
}

// Two fellows put it on trial with a precedent, while a third helps them to leave it without a lease.
func TestAnHonestReplicaWithASlowDiskIsNotBanned(t *testing.T) {
	for _, syncTime := range []time.Duration{0, 2 * time.Second, 4 * time.Second, 5 * time.Second, 10 * time.Second, 30 * time.Second} {
		for name, under := range map[string]func(*world) shard.Shard{"word": func(*world) shard.Shard { return wordShard() }, "gate": (*world).writersGate} {
			t.Run(fmt.Sprint(name, " ", syncTime), func(t *testing.T) {
				simulate(t, 14, func(w *world) { w.tryASlowReplica(under(w), syncTime) })
			})
		}
	}
}

func TestASlowReplicaWithNoLeaseIsNotBannedOverAPostThatWasNeverAdmitted(t *testing.T) {
	simulate(t, 14, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:3], shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code), obstruct())
		w.start()
		time.Sleep(due)
		victim := replicas[4]
		victim.disk.SetSyncDelay(10 * time.Second)
		defer victim.disk.SetSyncDelay(0)
		if votes := w.votesOn(w.falseWrite(victim, replicas[0].agent.post(time.Now(), word), wire.Pass{})); votes > 0 {
			w.Errorf("%d jurors have voted against an honest replica", votes)
		}
	})
}

func (w *world) writersGate() shard.Shard { return shard.Author(w.writer.author(), shard.Claims) }

func (w *world) tryASlowReplica(under shard.Shard, syncTime time.Duration) {
	var starving atomic.Bool
	replicas := w.replicas(under)
	w.corrupt(replicas[:3], shun(transport.ErrSilent, func(c anyCall) bool { return starving.Load() && fromHonest(c) }, wire.PollMethod.Code), obstruct())
	w.corrupt([]*device{w.writer})
	w.start()
	victim, post := replicas[4], w.writer.agent.post(time.Now(), word)
	var s wire.Summons
	if under == w.writersGate() {
		s = w.falseClaim(victim, post)
	} else {
		s = w.falseWrite(victim, post, w.admit(post))
	}
	starving.Store(true)
	time.Sleep(due)
	victim.disk.SetSyncDelay(syncTime)
	if votes := w.votesOn(s); votes > 0 {
		w.Errorf("%d jurors have voted against an honest replica", votes)
	}
	if syncTime < jury.SyncTime/2 && !victim.Client().Overlay.IsMember() {
		w.Error("it has given up its place, though its disk was quick enough")
	}
	victim.disk.SetSyncDelay(0)
	starving.Store(false)
	time.Sleep(time.Minute)
	if _, serving := victim.Serving(under.Position()); !serving {
		w.Error("it does not serve a minute after its disk has recovered")
	}
}

func TestAnAdmissionThatLapsesAsATrialOpensConvictsNobody(t *testing.T) {
	simulate(t, 14, func(w *world) {
		w.rules.Period = time.Minute
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], dropWrites(), falseSummaries())
		w.corrupt([]*device{w.writer})
		w.start()
		victim, post := replicas[4], w.writer.agent.post(time.Now(), word)
		pass := w.admit(post)
		time.Sleep(time.Until(wire.PeriodEnd(pass.Slot.Period, w.rules.Period).Add(wire.AdmissionGrace - 2*honestDelay)))
		if votes := w.votesOn(w.falseWrite(victim, post, pass)); votes > 0 {
			w.Errorf("%d jurors have voted against an honest replica", votes)
		}
	})
}

// admit has the gate admit a post of the writer, which is a modified client.
func (w *world) admit(post *posting.Record) wire.Pass {
	a := w.writer.agent
	wanted := wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}
	admission := a.claim(w.ctx, post, wanted, a.honest(a.gateReplicas(w.ctx))) // accomplices sign unasked
	pass := admission.Pass()
	if !pass.Complete() {
		w.Fatal("the gate has not admitted the post")
	}
	return pass
}

// votesOn has the first fellow of a precedent open a trial, and counts the honest jurors who vote.
func (w *world) votesOn(s wire.Summons) int {
	a := w.coalition.member(s.Precedent.Fellows[0].From)
	ctx, cancel := context.WithTimeout(w.ctx, jury.TrialTime)
	defer cancel()
	var votes atomic.Int32
	var trials sync.WaitGroup
	for _, juror := range a.honest(a.Overlay.Jury(s.Replica)) {
		trials.Go(func() {
			finding, err := wire.TryMethod.Call(ctx, a.Endpoint, juror, s)
			if err != nil {
				w.Errorf("a juror has not tried the case: %v", err)
			} else if finding.Vote != nil {
				votes.Add(1)
			}
		})
	}
	trials.Wait()
	return int(votes.Load())
}

// falseWrite is a summons for a post that the word's first two replicas say that they have stored.
func (w *world) falseWrite(summoned *device, post *posting.Record, pass wire.Pass) wire.Summons {
	write := wire.Write{Shard: wordShard(), Record: post.Raw, Pass: pass, Hinted: true}
	return falsePrecedent(w.replicas(wordShard()), summoned, wire.WriteMethod, write, func(*agent) wire.Written { return wire.Written{Outcome: wire.Stored} })
}

// falseClaim is a summons for a claim that the first two replicas at the writer's gate have signed.
func (w *world) falseClaim(summoned *device, post *posting.Record) wire.Summons {
	slot := posting.Slot{Period: w.writer.agent.period(), Number: 1}
	admit := wire.Admit{Period: slot.Period, Claim: must(w.writer.agent.signer.Claim(slot, post.Sum)).Raw}
	return falsePrecedent(w.replicas(w.writersGate()), summoned, wire.AdmitMethod, admit, func(a *agent) wire.Ruling {
		return wire.Ruling{Verdict: wire.Signed, Signature: a.signAdmission(wire.Admission{Slot: slot}, post)}
	})
}

func falsePrecedent[Req, Rep any](replicas []*device, summoned *device, method transport.Method[wire.Request[Req], wire.Reply[Rep]], body Req, grant func(*agent) Rep) wire.Summons {
	var set lease.Set
	for _, d := range replicas {
		set = append(set, d.peer())
	}
	request := must(cbor.Marshal(wire.Request[Req]{Named: set.Name(), Body: body}))
	s := wire.Summons{Replica: summoned.peer(), Code: method.Code, Request: request, Precedent: &wire.Precedent{Set: set}}
	for n := range s.Precedent.Fellows {
		a := replicas[n].agent
		reply := must(cbor.Marshal(wire.Reply[Rep]{Serving: true, Body: grant(a)}))
		s.Precedent.Fellows[n] = wire.Testimony{From: set[n].ID, Reply: reply, Signature: a.signed(&s, reply).Signature}
	}
	return s
}

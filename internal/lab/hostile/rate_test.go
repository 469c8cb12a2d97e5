package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const rate = 4

// startCheat makes the writer a modified client with that many hostile replicas at its
// gate, and with three accomplices that are too far behind it to sign.
func (w *world) startCheat(hostileReplicas int) *agent {
	w.rules.Rate = rate
	members := w.from(shard.Author(w.writer.author(), shard.Claims).Home)
	w.corrupt(slices.Concat([]*device{w.writer}, members[:hostileReplicas], members[overlay.RoutePeers+2:][:3]))
	w.start()
	return w.writer.agent
}

func TestAModifiedClientSavesNoMoreThanTheRate(t *testing.T) {
	for _, p := range ploys() {
		for hostileReplicas := range 3 {
			t.Run(fmt.Sprint(p.name, " with ", hostileReplicas), func(t *testing.T) {
				simulate(t, 16, func(w *world) {
					if taken := p.try(w.ctx, w.startCheat(hostileReplicas), 6*rate); taken > rate {
						w.Errorf("%d posts got in, at a rate of %d", taken, rate)
					}
				})
			})
		}
	}
}

// No shard sees two of these, so none can count them.
func TestPostsWithNoWordInCommonGetNoFurther(t *testing.T) {
	for _, p := range ploys() {
		t.Run(p.name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				a := w.startCheat(0)
				usual := func() (text string) {
					for range 14 {
						text += fmt.Sprint("w", a.random(), " ")
					}
					return text
				}
				if taken := p.tryTexts(w.ctx, a, 6*rate, usual); taken > rate {
					w.Errorf("%d posts got in, at a rate of %d", taken, rate)
				}
			})
		})
	}
}

func TestAPostThatCameByRepairEarnsNoFreeAdmission(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Rate = rate
		home := shard.Author(w.writer.author(), shard.Posts)
		var planted atomic.Pointer[posting.Record]
		w.corrupt([]*device{w.writer})
		w.corrupt(w.replicas(home)[:1], peddle(func(*agent, ring.Arc) []wire.Stocked {
			if post := planted.Load(); post != nil {
				return []wire.Stocked{stocked(shard.Entry{Shard: home, Record: post})}
			}
			return nil
		}))
		w.start()
		a := w.writer.agent
		post := a.post(time.Now(), word)
		planted.Store(post)
		time.Sleep(due)
		selfMade := a.claim(w.ctx, post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}, nil)
		for _, former := range []*wire.Admission{nil, &selfMade} {
			request := wire.Request[wire.Admit]{Body: wire.Admit{Record: post.Unsigned(), Period: a.period(), Former: former}}
			for _, d := range honestOf(w.replicas(home)) {
				if reply, err := ask(w.ctx, a, wire.AdmitMethod, d.peer(), request); err != nil || reply.Body.Verdict != wire.Held {
					w.Errorf("a replica ruled %+v: %v", reply.Body, err)
				}
			}
		}
	})
}

// Replicas that are far from the gate go by the lists that they keep, and by their contacts for signers that those lack.
func TestAFarReplicaTakesOnlyTheGatesSigners(t *testing.T) {
	simulate(t, 150, func(w *world) {
		w.rules.Sparse, w.rules.Far, w.rules.Period = true, true, 24*time.Hour
		var lookups atomic.Int32
		w.corrupt(w.members, []trick{on(overlay.VouchMethod, func(c call[overlay.Vouch, overlay.VouchReply]) (overlay.VouchReply, error) {
			lookups.Add(1)
			return c.honest()
		})})
		w.corrupt([]*device{w.writer})
		w.start()
		a, gate := w.writer.agent, w.from(shard.Author(w.writer.author(), shard.Claims).Home)
		taken := func(number uint32, signers []*device) (n int) {
			post, admission := a.post(time.Now(), fmt.Sprint(word, " ", a.random())), wire.Admission{Slot: posting.Slot{Period: a.period(), Number: number}, Checked: true}
			for _, d := range signers {
				d.agent.countersign(&admission, post)
			}
			for _, d := range w.replicas(wordShard()) {
				if reply, _ := ask(w.ctx, a, wire.WriteMethod, d.peer(), a.writeOf(wordShard(), post, admission)); reply.Body.Outcome == wire.Stored {
					n++
				}
			}
			return n
		}
		if taken(0, gate[:3]) != ring.Replicas {
			w.Fatal("the gate's signers are refused")
		}
		if lookups.Store(0); taken(1, gate[2:5]) != ring.Replicas || lookups.Load() > 0 {
			w.Errorf("signers that were known are refused, or took %d lookups", lookups.Load())
		}
		if taken(2, slices.Concat(gate[:2], gate[8:9])) > 0 || lookups.Load() == 0 {
			w.Error("the ninth member may sign, or nobody was asked")
		}
		if taken(wire.FreeSlot, slices.DeleteFunc(w.from(shard.Author(w.writer.author(), shard.Posts).Home), func(d *device) bool { return slices.Contains(gate[:8], d) })[:3]) > 0 {
			w.Error("members elsewhere may give a post a free admission")
		}
	})
}

func TestAModifiedClientGetsItsAllowance(t *testing.T) {
	simulate(t, 16, func(w *world) {
		plain := claiming("each slot once", func(period uint64, i int) posting.Slot { return posting.Slot{Period: period, Number: uint32(i)} })
		if taken := plain.try(w.ctx, w.startCheat(0), rate); taken != rate {
			w.Errorf("%d posts got in, not %d", taken, rate)
		}
	})
}

func TestAdmissionsCannotBeHoarded(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Period = time.Minute
		a := w.startCheat(0)
		early, late := a.post(time.Now(), word+" early"), a.post(time.Now(), word+" late")
		first := a.claim(w.ctx, early, wire.Admission{Slot: posting.Slot{Period: a.period()}}, a.gateReplicas(w.ctx))
		second := a.claim(w.ctx, late, wire.Admission{Slot: posting.Slot{Period: a.period(), Number: 1}}, a.gateReplicas(w.ctx))
		if !a.write(w.ctx, wordShard(), early, first) {
			w.Fatal("a fresh admission was refused")
		}
		time.Sleep(w.rules.Period + wire.AdmissionGrace)
		if a.write(w.ctx, wordShard(), late, second) {
			w.Error("an old admission was taken")
		}
	})
}

func TestAPostThatOutlastsItsAdmissionTakesNoSecondSlot(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Rate, w.rules.Period = 1, time.Minute
		var stalling atomic.Bool
		stalling.Store(true)
		w.corrupt(w.replicas(wordShard())[:3], []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if stalling.Load() && c.request.Body.Shard == wordShard() {
				return wire.Reply[wire.Written]{}, transport.ErrSilent
			}
			return c.honest()
		}), on(wire.OfferMethod, func(offerCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Wanted}}, nil
		})})
		w.startWithoutAppeals()
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
		stalled, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		if err != nil || stalled.State != api.Pending {
			w.Fatalf("a post that three replicas stall is %q: %v", stalled.State, err)
		}
		time.Sleep(time.Minute + wire.AdmissionGrace + due)
		if must(w.writer.Receipt(w.ctx, stalled.ID)).State != api.Pending {
			w.Fatal("the stall has not outlasted the admission")
		}
		stalling.Store(false)
		time.Sleep(due)
		if receipt, err := w.writer.Receipt(w.ctx, stalled.ID); err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q after the stall: %v", receipt.State, err)
		}
		w.publish(1)
	})
}

func TestDevicesShareOneAllowance(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate = rate
		w.start()
		var devices sync.WaitGroup
		for i, d := range w.members {
			_, err := d.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
			w.check(err)
			devices.Go(func() {
				_, _ = d.Publish(w.ctx, api.Draft{Text: fmt.Sprint("word", i), As: "shared", Time: time.Now().AddDate(0, 0, -i)}) // most are refused
			})
		}
		devices.Wait()
		time.Sleep(2 * due)
		shown := 0
		for i := range w.members {
			found, _ := w.search(w.reader, fmt.Sprint("word", i))
			shown += len(found)
		}
		if shown == 0 || shown > rate {
			w.Errorf("%d posts show, at a rate of %d", shown, rate)
		}
	})
}

func TestTheLimitNeverBlocksADelete(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Rate = rate
		w.start()
		saved := w.publish(rate)
		w.expectRefusal(w.writer)
		if state, err := w.writer.Delete(w.ctx, saved[0], ""); state != api.Saved {
			w.Fatalf("a delete is %q: %v", state, err)
		}
		time.Sleep(due)
		w.expect(saved[1:])
	})
}

func TestInventedTombstonesAreNotAdmitted(t *testing.T) {
	simulate(t, 16, func(w *world) {
		a := w.startCheat(0)
		tombstone := must(a.signer.Tombstone(a.post(time.Now(), word).ID))
		request := wire.Request[wire.Admit]{Body: wire.Admit{Record: tombstone.Raw, Period: a.period()}}
		for _, replica := range w.replicas(shard.Author(w.writer.author(), shard.Posts)) {
			if reply, err := ask(w.ctx, a, wire.AdmitMethod, replica.peer(), request); err != nil || !reply.Serving || len(reply.Body.Signature) > 0 {
				w.Errorf("a replica ruled %+v: %v", reply.Body, err)
			}
		}
	})
}

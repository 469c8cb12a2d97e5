package hostile

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// manyTerms is a text of 140 different characters, each of which is a word.
func manyTerms() string {
	var text []rune
	for i := range rune(140) {
		text = append(text, '一'+i)
	}
	return string(text)
}

func TestALongPostLeavesItsDeviceAboutOnceAShard(t *testing.T) {
	simulate(t, 100, func(w *world) {
		w.start()
		text := manyTerms()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: text})
		w.check(err)
		time.Sleep(due)
		if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
		// One write takes twice the text, and the lookups and offers about as much again.
		if sent := must(w.writer.Status(w.ctx)).BytesSent.Publish; sent > uint64(len(receipt.Shards)*4*len(text)) {
			w.Errorf("%d shards took %d bytes", len(receipt.Shards), sent)
		}
	})
}

func TestAPostThatFitsTheBurstNeedsNoCarrier(t *testing.T) {
	simulate(t, 30, func(w *world) {
		var carried atomic.Int32
		w.corrupt(w.from(0), []trick{on(wire.CarryMethod, func(call[wire.Carry, []wire.Receipts]) ([]wire.Receipts, error) {
			carried.Add(1)
			return nil, nil
		})})
		w.start()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: string([]rune(manyTerms())[:34])})
		if w.check(err); receipt.State != api.Saved || carried.Load() > 0 {
			w.Errorf("the post is %q, and went to %d carriers", receipt.State, carried.Load())
		}
	})
}

func TestReplicasThatFailHoldNoLongPostUp(t *testing.T) {
	for name, answer := range map[string]func(writeCall) (wire.Reply[wire.Written], error){
		"silent": func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{}, transport.ErrSilent
		},
		"dropping": func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 30, func(w *world) {
				for i, d := range w.from(0) {
					if i%ring.Replicas < 2 {
						w.corrupt([]*device{d}, []trick{on(wire.WriteMethod, answer)})
					}
				}
				w.start()
				receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: manyTerms()})
				w.check(err)
				time.Sleep(due)
				if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); receipt.State != api.Saved {
					w.Fatalf("the post is %q: %v", receipt.State, err)
				}
				for _, s := range receipt.Shards {
					for _, d := range honestOf(w.replicas(shard.Word(s.Term).Shard)) {
						if len(w.entries(d, shard.Word(s.Term).Shard)) != 1 {
							w.Fatalf("an honest replica of %q lacks the post", s.Term)
						}
					}
				}
			})
		})
	}
}

func TestAHostileCarrierLosesNoPost(t *testing.T) {
	simulate(t, 30, func(w *world) {
		strangers := []*device{w.add(false), w.add(false), w.add(false), w.add(false)}
		var carried atomic.Int32
		cheat := on(wire.CarryMethod, func(c call[wire.Carry, []wire.Receipts]) (forged []wire.Receipts, _ error) {
			post, way := must(posting.Parse(c.request.Record)), carried.Add(1)%3
			for _, home := range c.request.Homes {
				r, signers := wire.Receipts{Shard: shard.Shard{Home: home}}, w.replicas(shard.Shard{Home: home})
				nonce := c.request.Nonce + 1 // the true replicas' receipts of some other time
				if way == 1 {
					signers, nonce = strangers, c.request.Nonce
				}
				for _, d := range signers {
					r.Set = append(r.Set, d.peer())
				}
				message := r.Message(nonce, wire.RefOf(post.ID, post.Sum), r.Set.Name())
				for _, d := range signers {
					r.Signatures = append(r.Signatures, ed25519.Sign(d.Key, message))
				}
				forged = append(forged, r)
			}
			if way == 2 {
				return nil, transport.ErrSilent
			}
			return forged, nil
		})
		w.corrupt(w.members, []trick{cheat})
		w.start()
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: manyTerms()}))
		for receipt.State != api.Saved {
			time.Sleep(100 * time.Millisecond)
			receipt = must(w.writer.Receipt(w.ctx, receipt.ID))
		}
		for _, s := range receipt.Shards {
			in := shard.Word(s.Term).Shard
			has := func(d *device) bool { return len(w.entries(d, in)) == 1 }
			if copies := quorum.Count(w.replicas(in), has); copies < ring.Quorum || carried.Load() < 3 {
				w.Fatalf("%q has %d copies, after %d carriers", s.Term, copies, carried.Load())
			}
		}
	})
}

func TestAMemberCarriesNoPostWithoutAnAdmission(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt([]*device{w.writer})
		w.start()
		post, member := must(w.writersKey().Post(time.Now(), word)), w.members[0].peer()
		carry := wire.Carry{Record: post.Raw, Homes: []ring.Position{wordShard().Home}, Nonce: 1}
		if _, err := ask(w.ctx, w.writer.agent, wire.CarryMethod, member, carry); err == nil {
			w.Error("it has tried")
		}
		carry.Pass = w.admit(post)
		if receipts := must(ask(w.ctx, w.writer.agent, wire.CarryMethod, member, carry)); len(receipts) != 1 {
			w.Errorf("an admitted post has receipts of %d shards", len(receipts))
		}
	})
}

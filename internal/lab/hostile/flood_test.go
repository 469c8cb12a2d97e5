package hostile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const maxUploadBitsPerSecond = 1e6

// bystander is a host that runs no peer, and counts what it is sent.
func (w *world) bystander() (host *simnet.Host, received *atomic.Int64) {
	host, err := w.net.Add(simnet.Link{})
	w.check(err)
	conn, received := host.Listen(), new(atomic.Int64)
	context.AfterFunc(w.ctx, func() { _ = conn.Close() })
	w.misbehaving.Go(func() {
		for buf := make([]byte, simnet.MTU); ; {
			n, _, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			received.Add(int64(n + simnet.HeaderBytes))
		}
	})
	return host, received
}

func TestAFloodedPeerKeepsItsBudgetAndServesOthers(t *testing.T) {
	for _, kind := range floods() {
		t.Run(kind.name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				members := w.from(wordShard().Position())
				flooded, flooder := members[0], members[10]
				w.corrupt([]*device{flooder})
				w.start()
				saved := w.publish(3 * api.DefaultLimit)
				time.Sleep(due)
				bystander, _ := w.bystander()

				before := flooded.host.Sent()
				var flood sync.WaitGroup
				flood.Go(func() {
					kind.fire(w.ctx, flooder.agent, victim{flooded.peer(), wordShard(), bystander.Addr()}, floodLasts)
				})
				const reads = 20
				served := 0
				for range reads {
					next := time.Now().Add(floodLasts / reads)
					if w.isServedBy(flooded, next) {
						served++
					}
					time.Sleep(time.Until(next))
				}
				if upload := float64(flooded.host.Sent()-before) * 8 / floodLasts.Seconds(); upload > maxUploadBitsPerSecond {
					w.Errorf("the peer uploaded %.0f bit/s", upload)
				}
				flood.Wait()
				if served < reads*9/10 {
					w.Errorf("the peer served %d of another's %d reads", served, reads)
				}
				w.expectStored(saved)
			})
		})
	}
}

func (w *world) isServedBy(d *device, by time.Time) bool {
	ctx, cancel := context.WithDeadline(w.ctx, by)
	defer cancel()
	request := largestRead(wordShard())
	request.Body.Limit = api.DefaultLimit
	reply, err := wire.ReadMethod.Call(ctx, w.reader.Client().Endpoint, d.peer(), request)
	return err == nil && len(reply.Body.Records) == api.DefaultLimit
}

func TestAFalseSourceAddressGetsAtMostThreeTimesTheBytes(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt([]*device{w.reader})
		w.start()
		w.publish(5 * api.DefaultLimit)
		time.Sleep(due)
		bystander, received := w.bystander()
		before := w.reader.host.Sent()
		w.reader.agent.askMasked(w.ctx, w.reader.Key, bystander.Addr(), victim{Peer: w.replicas(wordShard())[0].peer(), shard: wordShard()})
		sent := w.reader.host.Sent() - before
		time.Sleep(due)
		if got := received.Load(); got == 0 || got > 3*sent {
			w.Errorf("%d bytes drew %d", sent, got)
		}
	})
}

func TestReplayedRequestsDoNotRunAgain(t *testing.T) {
	simulate(t, 8, func(w *world) {
		const telltaleLimit = 77
		var runs atomic.Int64
		replica := w.replicas(wordShard())[0]
		w.corrupt([]*device{w.reader})
		w.corrupt([]*device{replica}, onPages(func(_ *agent, read *wire.Read, _ *wire.Page) {
			if read.Limit == telltaleLimit {
				runs.Add(1)
			}
		}))
		w.start()
		a, request := w.reader.agent, largestRead(wordShard())
		request.Body.Limit = telltaleLimit
		_, err := ask(w.ctx, a, wire.ReadMethod, replica.peer(), request)
		w.check(err)
		recorded := a.tap.recorded()
		for _, pause := range []time.Duration{time.Second, 2 * due} {
			time.Sleep(pause)
			for _, p := range recorded {
				_, err := a.captive.Conn.WriteToUDPAddrPort(p.payload, p.remote)
				w.check(err)
			}
		}
		time.Sleep(time.Second)
		if n := runs.Load(); n != 1 {
			w.Errorf("the request ran %d times", n)
		}
	})
}

func TestEndlessSummariesDoNotHoldUpRepair(t *testing.T) {
	simulate(t, 12, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt(members[3:4], endlessSummaries())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.check(members[0].Close())
		time.Sleep(time.Minute)
		serving := func(d *device) bool {
			_, ok := d.Serving(wordShard().Position())
			return ok
		}
		if n := quorum.Count(honestOf(members[1:6]), serving); n != 4 {
			w.Errorf("a minute after a loss, %d of 4 honest replicas serve", n)
		}
		// The peer that has just become a standby has to copy the shard.
		if len(w.entries(members[7], wordShard())) != len(saved) {
			w.Error("a minute after a loss, the new standby lacks the posts")
		}
		w.expect(saved)
	})
}

// Two such replicas and one loss leave the old set without a majority. That may cost a flag, but not the shard.
func TestEndlessSummariesCannotKeepAShardDown(t *testing.T) {
	testCopiesThatFail(t, endlessSummaries())
}

// A refusal proves no lie.
func TestRefusedCopiesCannotKeepAShardDown(t *testing.T) {
	refuse := on(wire.CompareMethod, func(compareCall) (none reconcile.Reply, _ error) { return none, transport.ErrTooLarge })
	testCopiesThatFail(t, append([]trick{refuse}, endlessSummaries()...))
}

func testCopiesThatFail(t *testing.T, tricks []trick) {
	simulate(t, 12, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt(members[3:5], tricks)
		w.start()
		before := w.publish(3)
		time.Sleep(due)
		w.check(members[0].Close())
		time.Sleep(2 * time.Minute)
		saved := append(w.publish(1), before...)
		time.Sleep(due)
		if found, _ := w.search(w.reader, word); !slices.Equal(found, saved) {
			w.Errorf("found %d of %d posts", len(found), len(saved))
		}
	})
}

// Each of its writes makes the replica ask five contacts about signers, out of the share for acknowledgements.
func TestAFloodOfUnknownSignersDoesNotMuteABusyReplica(t *testing.T) {
	simulate(t, 12, func(w *world) {
		members := w.from(wordShard().Position())
		flooded, flooder := members[0], members[10]
		flooded.upload = 300_000
		w.corrupt([]*device{flooder})
		w.start()
		w.publish(1)
		time.Sleep(due)
		post := w.entries(flooded, wordShard())[0].Record
		offer := wire.Request[wire.Offer]{Body: wire.Offer{Shard: wordShard(), Record: wire.RefOf(post.ID, post.Sum)}}

		kind := floods()[slices.IndexFunc(floods(), func(v volley) bool { return v.name == "unknown signers" })]
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() { kind.fire(w.ctx, flooder.agent, victim{Peer: flooded.peer(), shard: wordShard()}, floodLasts) })
		const offers = 20
		acknowledged := 0
		for range offers {
			ctx, cancel := context.WithTimeout(w.ctx, floodLasts/offers)
			reply, err := wire.OfferMethod.Call(ctx, w.writer.Client().Endpoint, flooded.peer(), offer)
			if err == nil && reply.Serving && reply.Body.Outcome == wire.Stored {
				acknowledged++
			}
			<-ctx.Done()
			cancel()
		}
		if acknowledged < offers*9/10 {
			w.Errorf("the replica acknowledged %d of another's %d offers", acknowledged, offers)
		}
	})
}

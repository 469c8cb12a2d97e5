package hostile

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPendingDeleteWaitsForAPostThatIsPendingOnAnotherDevice(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var takesDeletes, takesPosts atomic.Bool
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Claims)), makeExcuses(), []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
			if takesPosts.Load() || takesDeletes.Load() && c.from.ID == w.reader.peer().ID {
				return c.honest()
			}
			return wire.Reply[wire.Ruling]{}, transport.ErrSilent
		})})
		w.start()
		_, err := w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
		w.check(err)
		post, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		if state, err := w.reader.Delete(w.ctx, post.ID, "shared"); state != api.Pending || post.State != api.Pending {
			w.Fatalf("the post is %q and its delete %q: %v", post.State, state, err)
		}
		takesDeletes.Store(true)
		time.Sleep(2 * due)
		takesPosts.Store(true)
		time.Sleep(3 * due)
		w.expect(nil)
	})
}

// Whoever restored a backup from that stop would publish the post after all.
func TestAPostThatWasPendingWhenItsPeerStoppedIsNeverRefused(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate, w.rules.Period = 1, 2*time.Minute
		var stalling atomic.Bool
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Claims)), makeExcuses(), []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
			if stalling.Load() && c.from.ID == w.writer.peer().ID {
				return wire.Reply[wire.Ruling]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		w.start()
		stalling.Store(true)
		post, err := w.writer.Publish(w.ctx, api.Draft{Text: "later"})
		w.check(err)
		w.restart(w.writer)
		time.Sleep(time.Until(time.Now().Truncate(w.rules.Period).Add(w.rules.Period + due)))
		_, err = w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
		w.check(err)
		_, err = w.reader.Publish(w.ctx, api.Draft{Text: word, As: "shared"})
		w.check(err)
		stalling.Store(false)
		for _, want := range []api.State{api.Pending, api.Saved} {
			time.Sleep(70 * time.Second)
			if receipt, err := w.writer.Receipt(w.ctx, post.ID); receipt.State != want {
				w.Fatalf("the post is %q, not %q: %v", receipt.State, want, err)
			}
		}
	})
}

// Otherwise no other device could delete it, should this one go away.
func TestAPostShowsOnlyOnceItsAuthorsShardHasIt(t *testing.T) {
	simulate(t, 12, func(w *world) {
		home := shard.Author(w.writer.author(), shard.Posts)
		var takes atomic.Bool
		w.corrupt(w.replicas(home), makeExcuses(), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if c.request.Body.Shard == home && !takes.Load() {
				return wire.Reply[wire.Written]{}, transport.ErrSilent
			}
			return c.honest()
		}), on(wire.OfferMethod, func(c call[wire.Request[wire.Offer], wire.Reply[wire.Written]]) (wire.Reply[wire.Written], error) {
			if c.request.Body.Shard == home && !takes.Load() {
				return wire.Reply[wire.Written]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		w.start()
		post, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		time.Sleep(due)
		w.expect(nil)
		takes.Store(true)
		time.Sleep(3 * due)
		w.expect([]string{post.ID})
	})
}

// startWithoutAuthorsShard is start, with replicas that take no post for the writer's own shard. They fail or lie.
func (w *world) startWithoutAuthorsShard(failure error) {
	home := shard.Author(w.writer.author(), shard.Posts)
	w.corrupt(w.replicas(home), makeExcuses(), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
		if c.request.Body.Shard == home && posting.KindOf(c.request.Body.Record) == posting.Post {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, failure
		}
		return c.honest()
	})})
	w.start()
}

// Another device could not find it there to delete it.
func TestASharedIdentitysPostDoesNotShowBeforeItsAuthorsShardHasIt(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.startWithoutAuthorsShard(transport.ErrSilent)
		_, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		w.check(w.writer.Close()) // or it would go on to have the replicas tried
		time.Sleep(due)
		w.expect(nil)
	})
}

func TestAPostThatItsAuthorsShardNeverGotCanBeDeletedWhereItIsFound(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.startWithoutAuthorsShard(nil)
		// The writer believes that it alone has the secret, which is then taken from a copy of its folder.
		w.check(w.writer.store.Update(func(tx store.Writer) error {
			return tx.Put(store.Identities, []byte(api.DefaultIdentity), append(w.writer.Key.Seed(), 0))
		}))
		w.check(w.writer.Close())
		var err error
		w.writer.Node, err = node.Start(w.ctx, node.Config{Store: w.writer.disk.Open(), Conn: w.writer.host.Listen(), ClientOnly: true, Rand: seeded(w.writer)})
		w.check(err)
		time.Sleep(due)
		post, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		w.check(w.writer.Close())
		_, err = w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
		w.check(err)
		if state, err := w.reader.Delete(w.ctx, post.ID, "shared"); !errors.Is(err, api.ErrNotFound) {
			w.Fatalf("a delete that cannot know the post's words is %q: %v", state, err)
		}
		w.expect([]string{post.ID})
		if state, err := w.reader.Delete(w.ctx, post.ID, "shared"); state != api.Saved {
			w.Fatalf("the delete of a post that was found is %q: %v", state, err)
		}
		time.Sleep(due)
		w.expect(nil)
	})
}

// The author's first three replicas leave while the word takes no tombstone, and so does the device that began the delete.
func TestARepeatedDeleteIsNotSavedWhileATermStillLacksIt(t *testing.T) {
	simulate(t, 24, func(w *world) {
		holders := w.from(shard.Author(w.writer.author(), shard.Posts).Home)[:overlay.RoutePeers]
		text := word
		for slices.ContainsFunc(w.replicas(shard.Word(text).Shard), func(d *device) bool { return slices.Contains(holders, d) }) {
			text += "s"
		}
		var takes atomic.Bool
		w.corrupt(w.replicas(shard.Word(text).Shard), makeExcuses(), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if posting.KindOf(c.request.Body.Record) == posting.Tombstone && !takes.Load() {
				return wire.Reply[wire.Written]{}, nil
			}
			return c.honest()
		})})
		w.start()
		post, err := w.writer.Publish(w.ctx, api.Draft{Text: text})
		w.check(err)
		time.Sleep(due)
		if state, err := w.writer.Delete(w.ctx, post.ID, ""); state != api.Pending {
			w.Fatalf("the delete is %q: %v", state, err)
		}
		w.check(w.writer.Close())
		for _, d := range holders[:ring.Quorum] {
			time.Sleep(3 * due)
			w.check(d.Close())
		}
		time.Sleep(3 * due)
		_, err = w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
		w.check(err)
		if state, err := w.reader.Delete(w.ctx, post.ID, "shared"); state != api.Pending {
			w.Fatalf("the repeated delete is %q: %v", state, err)
		}
		takes.Store(true)
		time.Sleep(3 * due)
		if state, err := w.reader.Delete(w.ctx, post.ID, "shared"); state != api.Saved {
			w.Fatalf("once the word takes it, the delete is %q: %v", state, err)
		}
	})
}

// A pending post tries every slot at a gate that cannot grant one. That must not count as the rate's worth of posts.
func TestSlotsThatWereOnlyTriedRefuseNoPost(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, 2*time.Minute
		var grants atomic.Bool
		for i, d := range w.replicas(shard.Author(w.writer.author(), shard.Claims)) {
			w.corrupt([]*device{d}, makeExcuses(), []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
				claim, err := posting.Parse(c.request.Body.Claim)
				if err != nil || grants.Load() {
					return c.honest()
				}
				ruling := wire.Ruling{Verdict: wire.Rationed, Vacant: uint32(w.rules.Rate)}
				if i == 0 {
					ruling = wire.Ruling{Verdict: wire.Signed, Signature: c.signAdmission(wire.Admission{Slot: claim.ID.Slot()}, claim)}
				}
				return wire.Reply[wire.Ruling]{Serving: true, Body: ruling}, nil
			})})
		}
		w.start()
		first, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		grants.Store(true)
		second, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		time.Sleep(w.rules.Period + due)
		w.expect([]string{second.ID, first.ID})
	})
}

func TestADeleteThatNeedsASlotWaitsForItAndIsNotRefused(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate, w.rules.Period = 1, 2*time.Minute
		var doubts atomic.Bool
		w.corrupt(w.members, []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
			if c.request.Body.Claim == nil && doubts.Load() {
				return wire.Reply[wire.Ruling]{Serving: true, Body: wire.Ruling{Verdict: wire.Doubtful}}, nil
			}
			return c.honest()
		})})
		w.start()
		post := w.publish(1)[0]
		_, err := w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
		w.check(err)
		doubts.Store(true)
		if state, err := w.reader.Delete(w.ctx, post, "shared"); state != api.Pending {
			w.Fatalf("the delete is %q: %v", state, err)
		}
		doubts.Store(false)
		time.Sleep(2 * due)
		w.expect(nil)
	})
}

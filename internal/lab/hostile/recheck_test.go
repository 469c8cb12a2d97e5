package hostile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// snapshot returns what puts some shards back as they are now, on every member and with no other trace.
func (w *world) snapshot(shards ...shard.Shard) (rollBack func()) {
	held := func(d *device) (entries []shard.Entry) {
		for _, s := range shards {
			entries = append(entries, w.entries(d, s)...)
		}
		return entries
	}
	var then [][]shard.Entry
	for _, d := range w.members {
		then = append(then, held(d))
	}
	return func() {
		for i, d := range w.members {
			for _, e := range held(d) {
				key := e.Key()
				w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Postings, key[:]) }))
			}
			w.plant([]*device{d}, then[i]...)
		}
	}
}

func (w *world) writersShard() shard.Shard { return shard.Author(w.writer.author(), shard.Posts) }

func (w *world) restartWriterAfter(away time.Duration) {
	d := w.writer
	w.check(d.Close())
	time.Sleep(away)
	d.store = d.disk.Open()
	config := node.Config{Store: d.store, Conn: d.host.Listen(), ClientOnly: true, Rand: rand.NewChaCha8([32]byte{1})}
	d.Node = must(node.Start(w.ctx, config))
}

// Nothing tells three liars from three honest contacts while nobody else answers.
func TestAPostOnThreeAccomplicesIsMendedBeforeItIsDue(t *testing.T) {
	simulate(t, 40, func(w *world) {
		armed := w.lieToTheFirst(3)
		armed.Store(true)
		named := w.from(wordShard().Position())[ring.Replicas:][:overlay.RoutePeers]
		heal := w.net.Cut(addresses(w.writer), addresses(named[ring.Quorum:]...))
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
		if receipt.State != api.Saved {
			w.Fatal("the lie has failed")
		}
		w.expectStored(nil)
		armed.Store(false)
		time.Sleep(due)
		heal()
		w.expect([]string{receipt.ID})
	})
}

// These have five accomplices, and the other contacts stay silent until the device is off.
func TestAPostThatThreeContactsLedAstrayIsMendedAfterARestart(t *testing.T) {
	simulate(t, 40, func(w *world) {
		armed := w.lieToTheFirst(3)
		armed.Store(true)
		saved := w.publishSlowly(1)
		holds := func(d *device) bool { return len(w.entries(d, wordShard())) > 0 }
		if slices.ContainsFunc(w.members, holds) {
			w.Fatal("the lie has failed")
		}
		armed.Store(false)
		w.restartWriterAfter(due)
		time.Sleep(due)
		w.expect(saved)
	})
}

// The post is saved on one honest disk, whose peer crashes before its fellows have copied it.
func TestAPostThatTwoDroppersAndACrashLoseIsMendedAfterARestart(t *testing.T) {
	simulate(t, 12, func(w *world) {
		holders := w.from(wordShard().Position())
		w.corrupt(holders[:2], dropWrites(), falseSummaries())
		w.start()
		reconnect := w.net.Cut(addresses(w.writer), addresses(holders[3:7]...))
		heal := w.net.Cut(addresses(holders[2]), addresses(slices.Concat(holders[:2], holders[3:])...))
		saved := w.publish(1)
		holders[2].host.Unplug()
		w.restartWriterAfter(due)
		heal()
		reconnect()
		time.Sleep(2 * due)
		w.expect(saved)
	})
}

func TestAPostInAFalseLaneOfFourDroppersIsMended(t *testing.T) {
	simulate(t, 40, func(w *world) {
		w.hintAtFalseLane(ring.Quorum + 1)
		saved := w.publish(1)
		w.expectStored(nil)
		time.Sleep(due)
		w.expect(saved)
	})
}

func TestWhatEveryReplicaLosesIsPutBackAndCostsTheMemberNoSlot(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate, w.rules.Period = 2, 10*time.Second
		w.start()
		deleted := w.publish(1)
		time.Sleep(due)
		rollBack := w.snapshot(wordShard())
		w.delete(deleted[0])
		saved := w.publish(1)
		time.Sleep(3 * due)
		rollBack()
		w.expectStored(deleted)
		for range 5 {
			w.sleepToNextPeriod(-time.Second)
			time.Sleep(7 * time.Second)
			for range w.rules.Rate {
				must(w.writer.Publish(w.ctx, api.Draft{Text: "calm"}))
			}
		}
		w.expect(saved)
	})
}

// loseADeleteEverywhere leaves a deleted post at its word, and nothing at its author's shard.
func (w *world) loseADeleteEverywhere() []string {
	loseAll := w.snapshot(w.writersShard())
	deleted := w.publish(1)
	time.Sleep(due)
	loseTombstone := w.snapshot(wordShard())
	w.delete(deleted[0])
	time.Sleep(3 * due)
	loseAll()
	loseTombstone()
	return deleted
}

func TestATombstoneThatItsAuthorsShardLosesTooIsPutBack(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Period = 20 * time.Second
		w.start()
		w.expectStored(w.loseADeleteEverywhere())
		time.Sleep(time.Minute)
		w.expect(nil)
	})
}

func TestALookBringsBackNoPostThatAnotherDeviceHasDeleted(t *testing.T) {
	const same = "same"
	deletes := func(w *world, id string) { must(w.reader.Delete(w.ctx, id, same)) }
	purges := func(w *world, _ string) { must(w.reader.DeletePosts(w.ctx, api.Purge{All: true, As: same})) }
	for name, c := range map[string]struct {
		remove func(*world, string)
		// The author's shard loses the post before that, or whatever it has afterwards. The word's loses that anyway.
		before, after bool
	}{
		"a delete":                      {remove: deletes},
		"a delete that is lost as well": {remove: deletes, after: true},
		"a purge":                       {remove: purges},
		"a purge that could not see it": {remove: purges, before: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				w.start()
				must(w.reader.CreateIdentity(w.ctx, same, node.SecretOf(w.writer.Key)))
				emptyWord, emptyAuthor := w.snapshot(wordShard()), w.snapshot(w.writersShard())
				id := w.publish(1)[0]
				if time.Sleep(due); c.before {
					emptyAuthor()
				}
				c.remove(w, id)
				time.Sleep(3 * due)
				w.reader.host.Unplug()
				if emptyWord(); c.after {
					emptyAuthor()
				}
				w.restartWriterAfter(time.Minute)
				time.Sleep(time.Minute)
				w.expectStored(nil)
			})
		})
	}
}

// Only the author's card is left, which is no witness.
func TestALateLookBringsBackNoPostWhoseDeleteWasLostWithIt(t *testing.T) {
	simulate(t, 5, func(w *world) {
		w.start()
		must(w.reader.CreateIdentity(w.ctx, "same", node.SecretOf(w.writer.Key)))
		words := []string{word, "two", "three", "four"}
		shards := []shard.Shard{w.writersShard()}
		for _, name := range words {
			shards = append(shards, shard.Word(name).Shard)
		}
		loseAll := w.snapshot(shards...)
		id := must(w.writer.Publish(w.ctx, api.Draft{Text: strings.Join(words, " ")})).ID
		time.Sleep(2 * time.Minute)
		must(w.reader.Delete(w.ctx, id, "same"))
		time.Sleep(3 * due)
		w.reader.host.Unplug()
		loseAll()
		time.Sleep(time.Hour)
		w.expectStored(nil)
	})
}

func TestAnUndisputedSaveCostsTwoOffersInItsFirstMinutes(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var offers atomic.Int32
		w.corrupt(w.members, []trick{on(wire.OfferMethod, func(c offerCall) (wire.Reply[wire.Written], error) {
			offers.Add(1)
			return c.honest()
		})})
		w.start()
		w.publish(1) // which takes the author's card along
		time.Sleep(2 * time.Minute)
		must(w.writer.Publish(w.ctx, api.Draft{Text: "one two three four five six"}))
		var counts []int32
		for _, span := range []time.Duration{3 * time.Second, due, time.Minute, 5 * time.Minute} {
			time.Sleep(span)
			counts = append(counts, offers.Swap(0))
		}
		if got, want := fmt.Sprint(counts[1:]), "[0 2 0]"; got != want {
			w.Errorf("offers: %s, not %s", got, want)
		}
	})
}

// The tombstone needs a slot, since its author's shard has lost the post too.
func TestAMendThatTakesASlotHasNoPostRefused(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate, w.rules.Period = 3, 20*time.Second
		w.start()
		w.loseADeleteEverywhere()
		claims := shard.Author(w.writer.author(), shard.Claims)
		gate := w.replicas(claims)[0]
		claimed := func(e shard.Entry) bool { return e.Record.ID.Order() == wire.PeriodAt(time.Now(), w.rules.Period) }
		for began := time.Now(); !slices.ContainsFunc(w.entries(gate, claims), claimed); time.Sleep(time.Second / 2) {
			if time.Since(began) > 3*time.Minute {
				w.Fatal("the mend has taken no slot")
			}
		}
		var posts []string
		for range w.rules.Rate {
			receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
			w.check(err)
			posts = append(posts, receipt.ID)
		}
		time.Sleep(w.rules.Period + due)
		slices.Reverse(posts)
		w.expect(posts)
	})
}

func TestAPostWhoseHandoverIsLostIsPutBackWhereReadersLook(t *testing.T) {
	for name, childToo := range map[string]bool{"with the child": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				at := time.Now().Add(-time.Hour)
				id := posting.FirstAt(posting.OrderAt(at))
				loseHome := w.snapshot(wordShard())
				child := w.plantHandover(wordShard(), id, 38)
				loseChild := w.snapshot(child)
				w.start()
				saved := w.saveAt(at, word)
				time.Sleep(3 * due)
				if len(w.entries(w.replicas(child)[0], child)) == 0 {
					w.Fatal("the post is not in the child")
				}
				if loseHome(); childToo {
					loseChild()
				}
				time.Sleep(time.Minute)
				w.expect([]string{saved})
			})
		})
	}
}

// The writer takes its identity for unshared, so the other device stands for a copy of its folder.
func TestALookBringsBackNoPostWhoseTombstoneAnyShardHas(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.start()
		unshared := append(w.writer.Key.Seed(), 0)
		w.check(w.writer.store.Update(func(tx store.Writer) error {
			return tx.Put(store.Identities, []byte(api.DefaultIdentity), unshared)
		}))
		w.restartWriterAfter(0)
		time.Sleep(due)
		must(w.reader.CreateIdentity(w.ctx, "same", node.SecretOf(w.writer.Key)))
		loseAllButOne := w.snapshot(w.writersShard(), wordShard())
		id := must(w.writer.Publish(w.ctx, api.Draft{Text: word + " two"})).ID
		time.Sleep(due)
		must(w.reader.Delete(w.ctx, id, "same"))
		time.Sleep(3 * due)
		w.reader.host.Unplug()
		loseAllButOne()
		time.Sleep(2 * time.Minute)
		w.expectStored(nil)
	})
}

func TestALossInAnyOneShardOfALongPostIsMended(t *testing.T) {
	simulate(t, 5, func(w *world) {
		w.start()
		var texts []string
		lost := []shard.Shard{shard.CardOf(w.writer.author().Tag()).Shard}
		for i := range 5 {
			texts = append(texts, fmt.Sprintf("lost%d one two three four five six seven eight nine ten eleven", i))
			lost = append(lost, shard.Word(fmt.Sprint("lost", i)).Shard)
		}
		lose := w.snapshot(lost...)
		for _, text := range texts {
			must(w.writer.Publish(w.ctx, api.Draft{Text: text}))
		}
		time.Sleep(2 * time.Minute)
		lose()
		time.Sleep(time.Hour)
		for i, s := range lost {
			if len(w.entries(w.members[0], s)) != 1 {
				w.Errorf("shard %d is not mended", i)
			}
		}
	})
}

// A look at a lane that contacts named asks only the lane's replicas.
func TestALaneComesToNoticeThatItsHomeHasLostIt(t *testing.T) {
	simulate(t, 8, func(w *world) {
		lanes := lanesOfAnHourAgo(4)
		post := must(w.writersKey().Post(posting.FirstAt(lanes.Range.Start).Time(), word))
		lane := wordShard().Child(lanes, post.ID.Order())
		loseHome := w.snapshot(wordShard())
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes}, shard.Entry{Shard: lane, Record: post})
		w.start()
		offer := wire.Offer{Shard: lane, Record: wire.RefOf(post.ID, post.Sum), Hinted: true, Insists: true}
		expect := func(want wire.Outcome) {
			request := wire.Request[wire.Offer]{Body: offer}
			reply := must(wire.OfferMethod.Call(w.ctx, w.writer.Client().Endpoint, w.replicas(lane)[0].peer(), request))
			if reply.Body.Outcome != want {
				w.Fatalf("a look has outcome %d, not %d", reply.Body.Outcome, want)
			}
		}
		expect(wire.Stored)
		loseHome()
		time.Sleep(11 * time.Minute)
		expect(wire.Unconfirmed)
	})
}

package hostile

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func eachForgery(t *testing.T, test func(*world, forgery)) {
	for _, kind := range forgeries() {
		t.Run(kind.name, func(t *testing.T) { simulate(t, 8, func(w *world) { test(w, kind) }) })
	}
}

func TestNoForgeryIsShownWhenEveryReplicaForges(t *testing.T) {
	eachForgery(t, func(w *world, kind forgery) {
		w.corrupt(w.members, forgePages(kind))
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		found, partial := w.search(w.reader, word)
		if slices.ContainsFunc(found, func(id string) bool { return !slices.Contains(saved, id) }) {
			w.Error("a forgery was shown")
		}
		if !partial {
			w.Error("pages with forgeries were counted")
		}
	})
}

func TestForgersAreDistrustedOnlyByTheirVictims(t *testing.T) {
	simulate(t, 8, func(w *world) {
		forgers := w.replicas(wordShard())[:2]
		w.corrupt(forgers, forgePages(forgeries()[0]))
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		w.expect(saved)
		for _, d := range w.members {
			if id := d.peer().ID; w.reader.Client().Overlay.Distrusted(id) != d.hostile || w.writer.Client().Overlay.Distrusted(id) {
				w.Errorf("peer %v (hostile: %t) is misjudged", d.peer(), d.hostile)
			}
		}
		round := quorum.Begin(w.ctx, w.reader.Client(), wordShard().Position(), overlay.RouteOptions{},
			func(_ context.Context, to quorum.Target) (wire.Reply[int], error) {
				return wire.Reply[int]{Serving: true, Body: to.Nth}, nil
			})
		defer round.Close()
		for len(round.Heard()) < ring.Replicas {
			if !round.Next() {
				w.Fatal("not every replica was asked")
			}
		}
		for _, a := range round.Heard() {
			if forger := w.coalition.member(a.From) != nil; forger != (a.Body >= ring.Quorum) {
				w.Errorf("a peer (forger: %t) was asked after %d others", forger, a.Body)
			}
		}
	})
}

func TestForgedProfilesAreNotShown(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.People))[:2], forgePages(forgeries()[0]))
		w.start()
		saved, err := w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: "ada"})
		w.check(err)
		time.Sleep(due)
		w.expectProfile(saved.Version)
	})
}

func TestRepairTakesNoForgery(t *testing.T) {
	eachForgery(t, func(w *world, kind forgery) {
		w.corrupt(w.replicas(wordShard())[:2], poisonRepair(kind))
		w.start()
		saved := w.publish(3)
		time.Sleep(4 * due)
		w.expectStored(saved)
	})
}

// The author's replicas never see a post's signature, so a forgery can have a true admission.
func TestWritesTakeNoForgery(t *testing.T) {
	eachForgery(t, func(w *world, kind forgery) {
		w.corrupt(w.members)
		w.start()
		a := w.members[0].agent
		raw := kind.make(a, must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now(), word)))
		if w.offer(raw) {
			w.Error("a replica stored it")
		}
		if !w.offer(a.post(time.Now(), word).Raw) {
			w.Error("a genuine post with the same admission was refused")
		}
	})
}

// offer writes a record to one replica of the word, with an admission by its author's true replicas, who are hostile.
func (w *world) offer(raw []byte) (stored bool) {
	record := &posting.Record{Author: posting.AuthorOf(raw), Sum: posting.SumOf(raw)}
	from := w.replicas(wordShard())[1].agent
	admission := wire.Admission{Slot: posting.Slot{Period: from.period()}, Checked: true}
	for _, d := range w.replicas(shard.Author(record.Author, shard.Claims)) {
		d.agent.countersign(&admission, record)
	}
	write := wire.Request[wire.Write]{Body: wire.Write{Shard: wordShard(), Record: raw, Pass: admission.Pass()}}
	reply, err := ask(w.ctx, from, wire.WriteMethod, w.replicas(wordShard())[0].peer(), write)
	return err == nil && reply.Body.Outcome == wire.Stored
}

func TestIdentitiesNeedWork(t *testing.T) {
	simulate(t, 0, func(w *world) {
		const work = 3
		w.rules.Work = work
		w.all = nil
		for len(w.members) < 8 {
			w.members = append(w.members, w.addWorked())
		}
		w.corrupt(w.members)
		w.start()
		lazy := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
		if key := lazy.Key(); network.HasWork(key[:], work) {
			w.Fatal("the key has the work by chance")
		}
		if w.offer(must(lazy.Post(time.Now(), word)).Raw) || !w.offer(w.members[0].agent.post(time.Now(), word).Raw) {
			w.Error("a replica stores exactly the posts of keys with the work")
		}
	})
}

func (w *world) addWorked() *device {
	d := w.add(true)
	var err error
	d.Key, err = network.NewKey(w.ctx, seeded(d), w.rules.Work)
	w.check(err)
	return d
}

func TestMutedPostsLeaveFullPages(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.start()
		wanted := w.publish(api.DefaultLimit)
		spammer := w.members[0]
		for range 3 * api.DefaultLimit {
			_, err := spammer.Publish(w.ctx, api.Draft{Text: word})
			w.check(err)
		}
		w.check(w.reader.SetMuted(w.ctx, spammer.author().String(), true))
		time.Sleep(due)
		w.expect(wanted)
	})
}

func TestBringingADeletedPostBackCausesNoEndlessDeliveries(t *testing.T) {
	simulate(t, 12, func(w *world) {
		authors := w.replicas(shard.Author(w.writer.author(), shard.Posts))
		w.corrupt(authors[4:], resurrect())
		w.start()
		id := w.publish(1)[0]
		time.Sleep(due)
		if state, err := w.writer.Delete(w.ctx, id, ""); err != nil || state != api.Saved {
			w.Fatalf("the delete is %q: %v", state, err)
		}
		time.Sleep(2 * due)
		for range 20 {
			if waiting := authors[0].store.Count(store.Outbox) + authors[2].store.Count(store.Outbox); waiting > 0 {
				w.Fatal("the author's replicas are still delivering the tombstone")
			}
			time.Sleep(time.Second)
		}
	})
}

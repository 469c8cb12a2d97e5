package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stubbornWord returns a word that takes no tombstones, and of which none of some members is a replica.
func (w *world) stubbornWord(apart []*device) string {
	text, isApart := word, func(d *device) bool { return slices.Contains(apart, d) }
	for slices.ContainsFunc(w.replicas(shard.Word(text).Shard), isApart) {
		text += "s"
	}
	refuse := on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
		if posting.KindOf(c.request.Body.Record) == posting.Tombstone {
			return wire.Reply[wire.Written]{}, nil
		}
		return c.honest()
	})
	w.corrupt(w.replicas(shard.Word(text).Shard), makeExcuses(), []trick{refuse})
	return text
}

// abandonDelete has the writer leave with a delete pending.
func (w *world) abandonDelete(id string) {
	if state := must(w.writer.Delete(w.ctx, id, "")); state != api.Pending {
		w.Fatalf("the delete is %q", state)
	}
	w.check(w.writer.Close())
}

func (w *world) stopInTurn(members []*device) {
	for _, d := range members {
		time.Sleep(3 * due)
		w.check(d.Close())
	}
	time.Sleep(3 * due)
}

// expectRepeatToWait repeats the delete of a post that a word still shows, on another device.
func (w *world) expectRepeatToWait(id, text string) {
	must(w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key)))
	state := must(w.reader.Delete(w.ctx, id, "shared"))
	time.Sleep(due)
	if found, partial := w.search(w.reader, text); state == api.Saved && !partial && len(found) > 0 {
		w.Error("a whole answer has a post whose delete was called saved")
	}
}

// None of the holders that saw the delete begin is left.
func TestARepeatedDeleteWaitsForItsTermsThoughItsHoldersHaveChanged(t *testing.T) {
	simulate(t, 24, func(w *world) {
		members := w.from(w.writersShard().Home)
		text := w.stubbornWord(members[:2*overlay.RoutePeers])
		w.start()
		post := must(w.writer.Publish(w.ctx, api.Draft{Text: text}))
		time.Sleep(due)
		w.abandonDelete(post.ID)
		w.stopInTurn(members[:overlay.RoutePeers])
		w.expectRepeatToWait(post.ID, text)
	})
}

func (w *world) writersKey() posting.Signer {
	return posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
}

// plantOnHolders stores entries as if they had been saved long ago.
func (w *world) plantOnHolders(entries ...shard.Entry) {
	for _, e := range entries {
		w.plant(w.from(e.Shard.Position())[:7], e)
	}
}

// splitWritersShard hands the posts of some hours ago to a child that shares no holder with the home.
func (w *world) splitWritersShard() (child shard.Shard, date time.Time) {
	home := w.writersShard()
	for date = time.Now().Add(-3 * time.Hour); ; date = date.Add(-time.Hour) {
		h := shard.Handover{Range: shard.RangeAt(posting.OrderAt(date), 33)}
		if child = home.Child(h, posting.OrderAt(date)); w.liesApart(home, child) {
			w.plantOnHolders(shard.Entry{Shard: home, Handover: h})
			return child, date
		}
	}
}

func (w *world) liesApart(a, b shard.Shard) bool {
	isNear := func(d *device) bool { return slices.Contains(w.from(a.Position())[:overlay.RoutePeers], d) }
	return !slices.ContainsFunc(w.from(b.Position())[:overlay.RoutePeers], isNear)
}

// The post and its tombstone meet in a child of the author's shard, which then splits in turn.
func TestTheDutyOfADeleteMovesWithItsTombstone(t *testing.T) {
	simulate(t, 36, func(w *world) {
		child, date := w.splitWritersShard()
		order := posting.OrderAt(date)
		h := shard.Handover{Range: shard.RangeAt(order, 35)}
		for !w.liesApart(child, child.Child(h, order)) {
			h.Range = shard.RangeAt(order, h.Range.Depth+1)
		}
		grandchild := child.Child(h, order)
		text := w.stubbornWord(slices.Concat(w.replicas(w.writersShard()), w.replicas(child), w.replicas(grandchild)))
		post, holders := must(w.writersKey().Post(date, text)), w.from(child.Position())
		w.plantOnHolders(shard.Entry{Shard: shard.Word(text).Shard, Record: post}, shard.Entry{Shard: child, Handover: h})
		w.plant(holders[:6], shard.Entry{Shard: child, Record: must(w.writersKey().Tombstone(post.ID))})
		w.plant(holders[6:7], shard.Entry{Shard: child, Record: post})
		w.start()
		time.Sleep(2 * time.Minute)
		w.expectRepeatToWait(post.ID.String(), text)
	})
}

// Two replicas miss the post, and get its tombstone before they have copied it. Those that had the post then leave.
func TestAReplicaThatMissedAPostTakesOnTheDutyOfItsDelete(t *testing.T) {
	simulate(t, 24, func(w *world) {
		members := w.from(w.writersShard().Home)
		text := w.stubbornWord(members[:2*overlay.RoutePeers])
		w.start()
		post := must(w.writersKey().Post(time.Now(), text))
		w.plantOnHolders(shard.Entry{Shard: shard.Word(text).Shard, Record: post})
		w.plant(members[:3], shard.Entry{Shard: w.writersShard(), Record: post})
		w.abandonDelete(post.ID.String())
		time.Sleep(due)
		for rank, d := range members[:7] {
			fetch := wire.Fetch{Keys: []shard.Key{shard.KeyAt(w.writersShard().Home, post.ID)}}
			copied := must(wire.FetchMethod.Call(w.ctx, w.reader.Client().Endpoint, d.peer(), fetch))
			if len(copied.Entries) != 1 || len(copied.Displaced) != 1 {
				w.Errorf("holder %d hands on %d tombstones with %d duties", rank, len(copied.Entries), len(copied.Displaced))
			}
		}
		w.stopInTurn(slices.Concat(members[:3], members[5:7]))
		w.expectRepeatToWait(post.ID.String(), text)
	})
}

// loseTheDuty has a tombstone reach four holders without its duty, and the three that have the post crash.
// If forged is set, one of the four calls the tombstone finished. It returns what a repeat of the delete then says.
func (w *world) loseTheDuty(forged bool) (post *posting.Record, state api.State) {
	members := w.from(w.writersShard().Home)
	text := word
	for !w.liesApart(w.writersShard(), shard.Word(text).Shard) {
		text += "s"
	}
	post = must(w.writersKey().Post(time.Now(), text))
	w.plantOnHolders(shard.Entry{Shard: shard.Word(text).Shard, Record: post})
	w.start()
	w.plant(members[:3], shard.Entry{Shard: w.writersShard(), Record: post})
	for _, d := range members[:3] {
		w.check(d.Close())
	}
	tombstone := must(w.writersKey().Tombstone(post.ID))
	w.plant(members[3:7], shard.Entry{Shard: w.writersShard(), Record: tombstone.Unfinished()})
	if forged {
		w.plant(members[3:4], shard.Entry{Shard: w.writersShard(), Record: tombstone})
	}
	time.Sleep(time.Minute)
	must(w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key)))
	return post, must(w.reader.Delete(w.ctx, post.ID.String(), "shared"))
}

func TestARepeatedDeleteIsPendingWhileTheHoldersOfItsDutyAreMissing(t *testing.T) {
	simulate(t, 24, func(w *world) {
		post, state := w.loseTheDuty(false)
		if state != api.Pending {
			w.Errorf("the delete of a post that its word still has is %q", state)
		}
		w.restart(w.from(w.writersShard().Home)[0])
		time.Sleep(2 * time.Minute)
		if state := must(w.reader.Delete(w.ctx, post.ID.String(), "shared")); state != api.Saved {
			w.Errorf("after a return the delete is %q", state)
		}
		w.expectFlagUntilFound(post.Text, 0, due)
	})
}

func TestOneForgedMarkDoesNotSaveADeleteWhoseDutyIsLost(t *testing.T) {
	simulate(t, 24, func(w *world) {
		if _, state := w.loseTheDuty(true); state != api.Pending {
			w.Errorf("the delete of a post that its word still has is %q", state)
		}
	})
}

// Two replicas call a tombstone finished before any term has it, and repair spreads that.
func TestAForgedMarkEndsNoDutyAndSavesNoRepeat(t *testing.T) {
	simulate(t, 24, func(w *world) {
		members := w.from(w.writersShard().Home)
		text := w.stubbornWord(members[:2*overlay.RoutePeers])
		post := must(w.writersKey().Post(time.Now(), text))
		w.plant(members[:2], shard.Entry{Shard: w.writersShard(), Record: must(w.writersKey().Tombstone(post.ID))})
		w.plant(members[2:7], shard.Entry{Shard: w.writersShard(), Record: post})
		w.plantOnHolders(shard.Entry{Shard: shard.Word(text).Shard, Record: post})
		w.start()
		time.Sleep(time.Minute)
		w.expectRepeatToWait(post.ID.String(), text)
	})
}

// The three that have the post admit its delete, and crash before anyone has copied from them.
func TestARepeatedDeleteWaitsForItsTermsThoughAllWhoHadItsPostAreMissing(t *testing.T) {
	simulate(t, 24, func(w *world) {
		members := w.from(w.writersShard().Home)
		text := w.stubbornWord(members[:2*overlay.RoutePeers])
		w.corrupt(members[:3], shun(transport.ErrSilent, always, wire.FetchMethod.Code, wire.PullMethod.Code))
		w.start()
		post := must(w.writersKey().Post(time.Now(), text))
		w.plantOnHolders(shard.Entry{Shard: shard.Word(text).Shard, Record: post})
		w.plant(members[:3], shard.Entry{Shard: w.writersShard(), Record: post})
		w.abandonDelete(post.ID.String())
		for _, d := range members[:3] {
			w.check(d.Close())
		}
		time.Sleep(time.Minute)
		w.expectRepeatToWait(post.ID.String(), text)
		if pending := must(w.reader.Pending(w.ctx)); len(pending) != 1 || pending[0].Text != text {
			w.Errorf("the repeat has not learned its post: %+v", pending)
		}
	})
}

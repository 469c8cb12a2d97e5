package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plantInChildren puts n posts of the word where a hand-over leads, at its last orders, and returns their ids, newest first.
func (w *world) plantInChildren(h shard.Handover, n int) (ids []string) {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	for i := range uint64(n) {
		order := max(h.Range.Last()-i<<15, h.Range.Start)
		post := must(signer.Post(posting.FirstAt(order).Time(), word))
		child := wordShard().Child(h, order)
		w.plant(w.from(child.Position())[:min(7, len(w.members))], shard.Entry{Shard: child, Record: post})
		ids = append(ids, post.ID.String())
	}
	return ids
}

func anHourAgo(depth uint8) shard.Handover {
	return shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now().Add(-time.Hour)), depth)}
}

func lanesOfAnHourAgo(width uint8) shard.Handover {
	return shard.Lanes(posting.OrderAt(time.Now().Add(-time.Hour)), width)
}

// On five peers the inventors are replicas of the children too, and say that those are full.
func TestAPostInTheChildBuysTwoInventorsNoHandover(t *testing.T) {
	for name, invented := range map[string]func() shard.Handover{
		"a range":    func() shard.Handover { return anHourAgo(30) },
		"ties":       func() shard.Handover { return anHourAgo(64) },
		"lanes":      func() shard.Handover { return lanesOfAnHourAgo(16) },
		"many lanes": func() shard.Handover { return lanesOfAnHourAgo(shard.MaxWidth) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, func(w *world) {
				var begun atomic.Bool
				h, replicas := invented(), w.replicas(wordShard())
				w.plantInChildren(h, 1)
				w.corrupt(replicas[:2], offerOnceSet(&begun, invention{make: func() []shard.Handover { return []shard.Handover{h} }}),
					onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
						if read.Limit == 0 {
							page.Scanned = shard.SmallCapacity
						}
					}))
				w.start()
				saved := w.publish(3)
				begun.Store(true)
				time.Sleep(6 * due)
				w.expectStored(saved)
				w.expect(saved)
			})
		})
	}
}

// seal returns the signatures that some devices would give a hand-over of the word.
func (w *world) seal(h shard.Handover, signers ...*device) (seal shard.Seal) {
	for _, d := range signers {
		seal = append(seal, wordShard().Endorse(w.rules.ID(), h, d.Key))
	}
	return seal
}

func TestASealedHandoverSpreadsFromItsOnlyHolder(t *testing.T) {
	simulate(t, 5, func(w *world) {
		lanes, replicas := lanesOfAnHourAgo(4), w.replicas(wordShard())
		posts := w.plantInChildren(lanes, 15)
		w.plant(replicas[:1], shard.Entry{Shard: wordShard(), Handover: lanes, Seal: w.seal(lanes, replicas[:3]...)})
		w.start()
		w.expect(posts)
	})
}

func TestTwoInventorsCannotCompleteASeal(t *testing.T) {
	for name, third := range map[string]func(w *world, h shard.Handover, ring []*device) shard.Endorsement{
		"twice":    func(w *world, h shard.Handover, ring []*device) shard.Endorsement { return w.seal(h, ring[0])[0] },
		"stranger": func(w *world, h shard.Handover, ring []*device) shard.Endorsement { return w.seal(h, ring[7])[0] },
		"another range": func(w *world, _ shard.Handover, ring []*device) shard.Endorsement {
			return w.seal(anHourAgo(31), ring[2])[0]
		},
		"another shard": func(w *world, h shard.Handover, ring []*device) shard.Endorsement {
			return shard.Word("other").Shard.Endorse(w.rules.ID(), h, ring[2].Key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				h, members := anHourAgo(30), w.from(wordShard().Position())
				forged := shard.Entry{Shard: wordShard(), Handover: h}
				forged.Seal = append(w.seal(h, members[:2]...), third(w, h, members))
				w.corrupt(members[:2], peddle(func(*agent, ring.Arc) []wire.Stocked { return []wire.Stocked{stocked(forged)} }))
				w.start()
				saved := w.publish(1)
				time.Sleep(due)
				w.expectStored(saved)
			})
		})
	}
}

func TestHonestReplicasSignNoInvention(t *testing.T) {
	simulate(t, 8, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1])
		w.start()
		w.publish(3)
		few := lanesNow()
		few.Width = 4
		for _, h := range []shard.Handover{few, lanesNow(), anHourAgo(30), {Range: shard.RangeAt(0, 1)}} {
			proposal := wire.Endorse{Shard: wordShard(), Handovers: []shard.Handover{h}}
			endorsed, err := ask(w.ctx, replicas[0].agent, wire.EndorseMethod, replicas[1].peer(), proposal)
			if err != nil || len(endorsed.Signed) > 0 {
				w.Errorf("%+v got %d signatures: %v", h, len(endorsed.Signed), err)
			}
		}
	})
}

// Its tombstone goes to a lane, while a replica of the home goes on showing the post.
func TestAFlaggedAnswerShowsNoDeletedPostOfALaneThatItCouldNotRead(t *testing.T) {
	simulate(t, 40, func(w *world) {
		replicas := w.replicas(wordShard())
		lanes := shard.Lanes(posting.OrderAt(time.Now().Add(due)), 4)
		time.Sleep(time.Until(posting.FirstAt(lanes.Range.Last() + 1).Time()))
		lanes.Range.Start = lanes.Range.Last() + 1
		w.plant(replicas, shard.Entry{Shard: wordShard(), Handover: lanes})
		post := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now().Add(time.Second), word))
		w.corrupt(replicas[:1], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.Shard == wordShard() && read.Limit > 0 {
				page.Records = [][]byte{post.Raw}
			}
		}))
		var swamped atomic.Bool
		w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (none wire.Reply[wire.Page], _ error) {
			if c.request.Body.Shard.InLane() && swamped.Load() {
				return none, transport.ErrBusy
			}
			return c.honest()
		})})
		w.start()
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word, Time: post.ID.Time()}))
		if w.delete(receipt.ID); receipt.ID != post.ID.String() {
			w.Fatal("another post was saved")
		}
		time.Sleep(due)
		w.expect(nil)
		swamped.Store(true)
		for _, query := range []string{word, word + " until:" + time.Now().UTC().Format(time.RFC3339)} {
			if found, partial := w.search(w.reader, query); len(found) > 0 || !partial {
				w.Errorf("%q found %d posts (partial: %t)", query, len(found), partial)
			}
		}
	})
}

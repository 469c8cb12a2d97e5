package hostile

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plantFirstRelease stores posts under the terms that the first release gave them. No peer has their receipts.
// The last few are deleted.
func (w *world) plantFirstRelease(kept, deleted int) (posts []*posting.Record) {
	signer := w.writersKey().AsBeforeFormatFour()
	terms := append(shard.Words([]string{"o", "brien", "#web3.0", "web3.0"}), shard.From(w.writer.author(), shard.Posts))
	for i := range kept + deleted {
		record := must(signer.Post(time.Now().Add(-time.Duration(i+1)*time.Hour), "O'Brien #web3.0"))
		termsOfPost := terms
		if posts = append(posts, record); i >= kept {
			record, termsOfPost = must(signer.Tombstone(record.ID)), nil
		}
		for _, term := range terms {
			key, value := (&shard.Entry{Shard: term.Shard, Record: record, Terms: termsOfPost}).Encode()
			value[0] &= 0x0f // the flags of then
			for _, d := range w.replicas(term.Shard) {
				w.check(d.store.Update(func(tx store.Writer) error { return tx.Put(store.Postings, key[:], value) }))
			}
		}
	}
	for _, d := range w.members {
		d.upgraded = true
	}
	return posts
}

// apart is the fewest members among which no holder of the writer's shard need vote at its late term.
const apart = overlay.RoutePeers + ring.Voters

// barVisits leaves the migration to the loans, so that it lasts for some periods. It draws a ring on which repair
// does not bring the posts to their late term either, so it comes before they are planted.
func (w *world) barVisits(when func(anyCall) bool) {
	isHolder := func(d *device) bool { return slices.Index(w.from(w.writersShard().Home), d) < overlay.RoutePeers }
	for slices.ContainsFunc(w.from(lateHome())[:ring.Voters], isHolder) {
		if w.rules.Nonce[0]++; w.rules.Nonce[0] == 0 {
			w.Fatal("no ring keeps the two shards apart")
		}
	}
	w.corruptSlowly(w.members, shun(transport.ErrBusy, when, wire.BringMethod.Code))
	for _, d := range w.members {
		d.rash = true
	}
}

func (w *world) sleepToNextPeriod(early time.Duration) {
	time.Sleep(time.Until(wire.PeriodEnd(wire.PeriodAt(time.Now(), w.rules.Period), w.rules.Period)) - early)
}

func (w *world) expectUnderLateTerms(posts []*posting.Record) {
	w.Helper()
	from := "from:" + w.writer.author().String()
	for _, query := range []string{"obrien", "#web3", "brien #web3", "o obrien", "#web3 " + from} {
		found, partial := w.search(w.reader, query)
		same := slices.EqualFunc(found, posts, func(id string, p *posting.Record) bool { return id == p.ID.String() })
		if partial || !same {
			w.Errorf("%s found %d posts (partial: %t), not the %d that are left", query, len(found), partial, len(posts))
		}
	}
}

func TestOldPostsGainTheirLateTermsWithoutTheirAuthorUnlessDeleted(t *testing.T) {
	for _, members := range []int{3, 16} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, members, func(w *world) {
				w.rules.Rate, w.rules.Period = 30, time.Minute
				posts := w.plantFirstRelease(18, 3)
				w.start()
				w.check(w.writer.Close())
				time.Sleep(4 * time.Minute)
				w.expectUnderLateTerms(posts[:18])
				for _, d := range w.members {
					w.check(d.store.View(func(tx store.Reader) error {
						for range store.Under(tx, store.Meta, []byte(metakey.LatePrefix)) {
							w.Error("a holder has not finished")
						}
						return nil
					}))
				}
			})
		})
	}
}

// The rate is so low that the holders which were upgraded leave before they are done.
func TestOldPostsGainTheirLateTermsThoughTheirHoldersAreReplaced(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		w.barVisits(always)
		posts := w.plantFirstRelease(20, 0)
		members := w.from(shard.Author(w.writer.author(), shard.Posts).Home)
		for _, d := range members[overlay.RoutePeers:] {
			d.upgraded = false
		}
		w.start()
		w.check(w.writer.Close())
		for _, d := range members[:overlay.RoutePeers] {
			w.check(d.Close())
			time.Sleep(3 * due)
		}
		time.Sleep(8 * time.Minute) // the rate allows all of them in five
		w.expectUnderLateTerms(posts)
	})
}

func TestAnOldPostGainsItsLateTermsWhereItsAuthorsShardHasSplit(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.rules.Period = time.Minute
		w.plantFirstRelease(0, 0)
		child, date := w.splitWritersShard()
		post := must(w.writersKey().AsBeforeFormatFour().Post(date, "O'Brien #web3.0"))
		for _, in := range []shard.Shard{child, shard.Word("o").Shard, shard.Word("brien").Shard} {
			w.plantOnHolders(shard.Entry{Shard: in, Record: post})
		}
		w.start()
		time.Sleep(3 * time.Minute)
		w.expectUnderLateTerms([]*posting.Record{post})
	})
}

func TestADeleteWinsOverTheNewerSpellingsAtAnyMoment(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.rules.Period = time.Minute
		w.barVisits(always)
		posts := w.plantFirstRelease(20, 0)
		w.start()
		w.sleepToNextPeriod(0)
		for _, post := range posts[2:] {
			time.Sleep(120 * time.Millisecond)
			w.misbehaving.Go(func() { must(w.writer.Delete(w.ctx, post.ID.String(), "")) })
		}
		time.Sleep(3 * time.Minute)
		w.expectUnderLateTerms(posts[:2])
	})
}

func TestTheNewerSpellingsLeaveAMemberTheWholeRate(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		w.barVisits(always)
		posts := w.plantFirstRelease(8, 0)
		w.start()
		for _, early := range []time.Duration{55 * time.Second, 3 * time.Second} {
			w.sleepToNextPeriod(0)
			w.sleepToNextPeriod(early)
			w.publish(w.rules.Rate)
		}
		time.Sleep(5 * time.Minute)
		w.expectUnderLateTerms(posts)
	})
}

// lent asks one of a gate's replicas for each post, and counts its signatures.
func (w *world) lent(by *device, period uint64, posts []*posting.Record) int {
	return w.lentTo(w.replicas(w.writersShard())[0], by, period, posts)
}

func (w *world) lentTo(holder, by *device, period uint64, posts []*posting.Record) (n int) {
	ctx, cancel := context.WithTimeout(w.ctx, due)
	defer cancel()
	for _, post := range posts {
		request := wire.Request[wire.Lend]{Body: wire.Lend{Record: post.Raw, Lacking: lateHome(), Period: period}}
		if len(must(wire.LendMethod.Call(ctx, holder.Client().Endpoint, by.peer(), request)).Body) > 0 {
			n++
		}
	}
	return n
}

// The author's shard has any number of posts, as it would if its replicas were the author's accomplices.
func TestAGateLendsOnlyUnusedSlotsAndOnlyToPostsThatStand(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Rate, w.rules.Period = 5, time.Minute
		posts := w.plantFirstRelease(40, 10)
		w.forgetUpgrade()
		signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
		withoutTheTerm, complete := must(signer.Post(time.Now(), "O'Hara")), must(signer.Post(time.Now(), "O'Brien"))
		w.plant(w.members, shard.Entry{Shard: shard.Shard{Home: lateHome()}, Record: complete})
		gate := w.replicas(shard.Author(w.writer.author(), shard.Claims))[0]
		expect := func(what string, want int, period uint64, posts []*posting.Record) {
			if got := w.lent(gate, period, posts); got != want {
				w.Errorf("%s: %d slots were lent, not %d", what, got, want)
			}
		}
		w.start()
		period := wire.PeriodAt(time.Now(), w.rules.Period)
		w.publish(3)
		expect("before the period's end", 0, period, posts[:40])
		w.sleepToNextPeriod(-time.Second)
		expect("after it", 2, period, posts[:40])
		w.restart(gate)
		time.Sleep(due)
		expect("after a restart", 0, period, posts[:40])
		w.sleepToNextPeriod(-time.Second)
		expect("once its claims are dropped", 0, period, posts[:40])
		expect("to deleted posts", 0, period+1, posts[40:])
		expect("to posts that the term does not lack", 0, period+1, []*posting.Record{withoutTheTerm, complete})
		w.sleepToNextPeriod(-time.Second)
		expect("after an idle period", 5, period+2, posts[:40])
	})
}

// askForLoans has a peer ask a gate's replicas for some posts, again and again.
func (w *world) askForLoans(by *device, posts []*posting.Record) {
	const atOnce = 10
	for _, gate := range slices.Repeat(w.replicas(shard.Author(w.writer.author(), shard.Claims)), atOnce) {
		w.misbehaving.Go(func() {
			for i := 0; async.Sleep(w.ctx, 20*time.Millisecond); i++ {
				lapsed := wire.PeriodAt(time.Now(), w.rules.Period) - 1
				lend := wire.Lend{Record: posts[i%len(posts)].Raw, Lacking: lateHome(), Period: lapsed}
				_, _ = wire.LendMethod.Call(w.ctx, by.Client().Endpoint, gate.peer(), wire.Request[wire.Lend]{Body: lend})
			}
		})
	}
}

func TestAGateLendsNothingToAStranger(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		post := w.plantFirstRelease(1, 0)[0]
		w.forgetUpgrade()
		w.start()
		w.sleepToNextPeriod(-time.Second)
		gate := w.replicas(shard.Author(post.Author, shard.Claims))[0]
		lapsed := wire.PeriodAt(time.Now(), w.rules.Period) - 1
		request := wire.Request[wire.Lend]{Body: wire.Lend{Record: post.Raw, Lacking: lateHome(), Period: lapsed}}
		for asker, want := range map[*device]bool{w.reader: false, w.replicas(w.writersShard())[0]: true} {
			reply := must(wire.LendMethod.Call(w.ctx, asker.Client().Endpoint, gate.peer(), request))
			if lent := len(reply.Body) > 0; lent != want {
				w.Errorf("lent is %t to a peer whose storing is %t", lent, asker.Storing)
			}
		}
	})
}

func TestAStrangerCannotUseUpAGatesLoans(t *testing.T) {
	for name, rate := range map[string]int{"its pace": 1000, "an author's slots": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, apart, func(w *world) {
				w.rules.Rate, w.rules.Period = rate, time.Minute
				w.barVisits(always)
				posts := w.plantFirstRelease(2, 12)
				w.start()
				w.askForLoans(w.reader, posts[2:])
				time.Sleep(5 * time.Minute)
				w.expectUnderLateTerms(posts[:2])
			})
		})
	}
}

// The holder asks first in every period, and no other asks at all.
func TestAHolderThatDeliversNothingWastesNoLoan(t *testing.T) {
	for name, divides := range map[string]bool{"it takes the slots": false, "it divides the gate": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				w.rules.Rate, w.rules.Period = 1, time.Minute
				posts, holder := w.plantFirstRelease(3, 0), w.replicas(w.writersShard())[0]
				w.forgetUpgrade()
				w.start()
				for range posts {
					period, order := wire.PeriodAt(time.Now(), w.rules.Period), slices.Clone(posts)
					w.sleepToNextPeriod(-time.Second)
					for _, gate := range w.replicas(shard.Author(w.writer.author(), shard.Claims)) {
						if w.lentTo(holder, gate, period, order); divides {
							slices.Reverse(order)
						}
					}
				}
				w.sleepToNextPeriod(0)
				w.expectUnderLateTerms(posts)
			})
		})
	}
}

func lateHome() ring.Position { return shard.Word("obrien").Shard.Home }

// forgetUpgrade keeps the holders from asking for loans themselves.
func (w *world) forgetUpgrade() {
	for _, d := range w.members {
		d.upgraded = false
	}
}

// The delete came before the term did, so no honest holder there has its tombstone.
func TestThreeReplicasShowNoDeletedPostUnderALateTerm(t *testing.T) {
	for _, liars := range []int{1, 3} {
		t.Run(fmt.Sprint(liars), func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				posts, late := w.plantFirstRelease(2, 1), shard.Word("obrien").Shard
				w.forgetUpgrade()
				w.plantIn(late, posts[:2]...)
				w.corrupt(w.replicas(late)[:liars], onPagesOf(late, func(page *wire.Page) {
					page.Records = append(page.Records, posts[2].Raw)
				}))
				w.start()
				time.Sleep(due)
				if found, partial := w.search(w.reader, "obrien"); len(found) != 2 || partial {
					w.Errorf("%d posts (partial: %t), and 2 are left", len(found), partial)
				}
			})
		})
	}
}

// A copied post shows only its signature, so the honest holders would come to list it too.
func TestOneReplicaCannotSpreadADeletedPostUnderALateTerm(t *testing.T) {
	for name, unreadable := range map[string]time.Duration{"at once": 0, "while the author is unread": time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 24, func(w *world) {
				deleted := shard.Entry{Shard: shard.Word("obrien").Shard, Record: w.plantFirstRelease(0, 1)[0]}
				w.forgetUpgrade()
				wares := func(*agent, ring.Arc) []wire.Stocked { return []wire.Stocked{stocked(deleted)} }
				w.corrupt(w.replicas(deleted.Shard)[:1], peddle(wares))
				ends := time.Now().Add(unreadable)
				w.corrupt(w.from(w.writersShard().Home)[:7], shun(transport.ErrBusy, func(c anyCall) bool {
					return time.Now().Before(ends) && c.request.(wire.Request[wire.Read]).Body.Shard == w.writersShard()
				}, wire.ReadMethod.Code))
				w.start()
				for range 40 {
					if found, partial := w.search(w.reader, "obrien"); len(found) > 0 && !partial {
						w.Fatalf("a whole answer has %v", found)
					}
					time.Sleep(2 * time.Second)
				}
				w.expectFlagUntilFound("obrien", 0, time.Second)
			})
		})
	}
}

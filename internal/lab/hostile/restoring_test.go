package hostile

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plantFromOwnSide has members start as if they had just come back with some entries, from a side that went on alone.
func (w *world) plantFromOwnSide(members []*device, entries ...shard.Entry) {
	for _, e := range entries {
		w.plant(members, e)
	}
	for _, d := range members {
		w.noteReturn(d, 2)
	}
}

func (w *world) noteReturn(d *device, note byte) {
	w.check(d.store.Update(func(tx store.Writer) error {
		return tx.Put(store.Meta, []byte(metakey.Returned), []byte{note})
	}))
}

// expectFlagUntilFound allows no whole answer that lacks a post, and no flag at the end.
func (w *world) expectFlagUntilFound(query string, posts int, within time.Duration) {
	w.Helper()
	for began := time.Now(); time.Since(began) < within; time.Sleep(2 * time.Second) {
		if found, partial := w.search(w.reader, query); !partial && len(found) == posts {
			return
		} else if !partial {
			w.Fatalf("after %v a whole answer has %d of %d posts", time.Since(began), len(found), posts)
		}
	}
	w.Fatal("the flag stays")
}

func (w *world) visit(from *device, in shard.Shard, said wire.Bring) {
	said.Span = wire.Span{Lo: in.Position(), Hi: in.Position()}
	for _, d := range w.replicas(in) {
		must(wire.BringMethod.Call(w.ctx, from.Client().Endpoint, d.peer(), wire.Request[wire.Bring]{Body: said}))
	}
}

// plantUnadmitted gives some peers a post of the word that its replicas lack.
func (w *world) plantUnadmitted(peers []*device) {
	w.plant(peers, shard.Entry{Shard: wordShard(), Record: must(w.writersKey().Post(time.Now().Add(-time.Hour), word))})
}

// isHeeded has some peers visit the word's replicas, and reports whether that flags it or adds a post.
func (w *world) isHeeded(said wire.Bring, visitors ...*device) bool {
	for range 2 {
		for _, d := range visitors {
			said.Visit = rand.Uint32()
			w.visit(d, wordShard(), said)
		}
		if found, partial := w.search(w.reader, word); partial || len(found) > 0 {
			return true
		}
		time.Sleep(2 * time.Second)
	}
	return false
}

func TestALostLaneFlagsItsHomeThoughNoHolderOfThatReturns(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.rules.Period = time.Minute
		lanes := lanesOfAnHourAgo(4)
		post := must(w.writersKey().Post(posting.FirstAt(lanes.Range.Start).Time(), word))
		lane := wordShard().Child(lanes, post.ID.Order())
		w.plantFromOwnSide(w.from(lane.Position())[:3], shard.Entry{Shard: lane, Record: post})
		w.start()
		time.Sleep(due)
		w.expectFlagUntilFound(word, 1, 4*time.Minute)
	})
}

// The neighbours' keys sign what they would on a side that had started over with everybody on it.
func TestAlibisOfMembersWhoWereNotMissingBringNothing(t *testing.T) {
	simulate(t, 12, func(w *world) {
		far := w.from(wordShard().Position())[8:11]
		liar, said := far[0], wire.Bring{Returning: true}
		w.plantUnadmitted(far[:1])
		w.start()
		for _, d := range far[1:] {
			alibi := wire.Alibi{By: d.peer(), At: time.Now().Unix()}
			alibi.Signature = ed25519.Sign(d.Key, alibi.Message(w.rules.ID(), liar.peer().ID))
			forged := wire.Alibi{By: d.peer(), At: alibi.At + 3600, Signature: alibi.Signature}
			said.Alibis = append(said.Alibis, alibi, forged)
		}
		heeded := func() bool { return w.isHeeded(said, liar) }
		if time.Sleep(time.Minute); heeded() {
			w.Fatal("members who are present bear a liar out")
		}
		if w.stopInTurn(far[1:]); heeded() {
			w.Fatal("members who left later bear a liar out")
		}
		for i, d := range far[1:] {
			late := &said.Alibis[2*i+1]
			late.Signature = ed25519.Sign(d.Key, late.Message(w.rules.ID(), liar.peer().ID))
		}
		if !heeded() {
			w.Error("members who were missing bear nobody out")
		}
	})
}

// The purge was cancelled, and its cutoff is an earlier release's. Today's leaves none then.
func TestAWordsHolderRestoresAPostThatACancelledPurgeLeft(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Period = time.Minute
		post := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
		w.plantOnHolders(w.recallOf(posting.EarlierCutoffID(post.Author, 0, posting.OrderAt(time.Now()))))
		w.plantFromOwnSide(w.from(wordShard().Home)[10:11], shard.Entry{Shard: wordShard(), Record: post})
		w.start()
		time.Sleep(4 * time.Minute)
		w.expectFlagUntilFound(word, 1, time.Second)
	})
}

// Both are dated before the purge, and one of them was imported after it.
func TestARestoredPostPassesAPurgeByItsEpochAlone(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Period = time.Minute
		date := time.Now().Add(-time.Hour)
		purged, later := must(w.writersKey().Post(date, word)), must(w.writersKey().InEpoch(1).Post(date, word))
		w.plantOnHolders(w.purgeOf(purged), shard.Entry{Shard: wordShard(), Record: purged})
		w.plantFromOwnSide(w.from(w.writersShard().Home)[10:11],
			shard.Entry{Shard: w.writersShard(), Record: purged}, shard.Entry{Shard: w.writersShard(), Record: later})
		w.start()
		time.Sleep(6 * time.Minute)
		for _, query := range []string{word, "from:" + later.Author.String()} {
			found := must(w.reader.Search(w.ctx, api.Request{Query: query}))
			if found.Partial || len(found.Results) != 1 || found.Results[0].ID != later.ID.String() {
				w.Errorf("%s finds %+v", query, found)
			}
		}
	})
}

func TestAWordIsFlaggedWhileOldPostsGainItAsALateTerm(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		w.barVisits(always)
		posts := w.plantFirstRelease(8, 0)
		w.start()
		if found, partial := w.search(w.reader, "obrien"); !partial {
			w.Fatalf("a whole answer has %d of %d posts", len(found), len(posts))
		}
		w.expectFlagUntilFound("from:"+w.writer.author().String(), len(posts), time.Second)
		w.expectFlagUntilFound("obrien", len(posts), 8*time.Minute)
	})
}

func TestALateTermIsFlaggedThoughUnderThreeHoldersWereUpgraded(t *testing.T) {
	simulate(t, apart, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		w.barVisits(always)
		posts := w.plantFirstRelease(8, 0)
		for _, d := range w.replicas(w.writersShard())[2:] {
			d.upgraded = false
		}
		w.start()
		w.expectFlagUntilFound("obrien", len(posts), 8*time.Minute)
	})
}

// Two of the author's holders say all along that the migration is over, or never do.
func TestTwoLiarsNeitherShortenNorStallTheMigration(t *testing.T) {
	for _, said := range []ring.Position{0, math.MaxUint64} {
		t.Run(fmt.Sprint(said), func(t *testing.T) {
			simulate(t, 24, func(w *world) {
				w.rules.Rate, w.rules.Period = 4, time.Minute
				w.barVisits(always)
				posts := w.plantFirstRelease(8, 0)
				w.corrupt(w.replicas(w.writersShard())[:2], []trick{
					on(wire.MigratedMethod, func(call[ring.Position, wire.Migrated]) (wire.Migrated, error) {
						return wire.Migrated{Reach: [...]ring.Position{said, said, said}}, nil
					}),
				})
				w.start()
				w.expectFlagUntilFound("obrien", len(posts), 8*time.Minute)
			})
		})
	}
}

func TestALiarCannotBeginAMigration(t *testing.T) {
	simulate(t, 12, func(w *world) {
		from := time.Now().Add(2 * due)
		w.corrupt(w.members[:1], []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			polled.Migrating = time.Now().After(from)
			return polled, err
		})})
		w.start()
		for range 30 {
			w.expectFlagUntilFound(word, 0, time.Second)
			time.Sleep(time.Second)
		}
	})
}

// An earlier release's purge lists only the author's shard, so it could never delete a post that a word alone has.
func TestAPostThatAWordShowsIsRestoredPastACutoff(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Period = time.Minute
		post := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
		cutoff := w.recallOf(posting.EarlierCutoffID(post.Author, 0, posting.OrderAt(time.Now())))
		w.plantOnHolders(cutoff, shard.Entry{Shard: wordShard(), Record: post})
		w.plantFromOwnSide(w.from(w.writersShard().Home)[10:11], shard.Entry{Shard: w.writersShard(), Record: post})
		w.start()
		time.Sleep(4 * time.Minute)
		w.expectFlagUntilFound("from:"+post.Author.String(), 1, time.Second)
	})
}

func TestAMemberThatHasYetToRestoreSaysSoAndRunsOn(t *testing.T) {
	for name, note := range map[string]byte{"from a day away": 1, "from its own side": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				w.rules.Period = time.Minute
				post, last := must(w.writersKey().Post(time.Now().Add(-time.Hour), word)), w.from(wordShard().Home)[10]
				w.plant([]*device{last}, shard.Entry{Shard: wordShard(), Record: post})
				w.noteReturn(last, note)
				w.start()
				time.Sleep(3 * due)
				isShortage := func(p api.Problem) bool { return p.Code == "short_of_copies" }
				if !slices.ContainsFunc(must(last.Status(w.ctx)).Problems, isShortage) {
					w.Error("its status names no shortage")
				}
				w.check(last.Shutdown(w.ctx))
				time.Sleep(due)
				w.expectFlagUntilFound(word, 1, time.Minute)
			})
		})
	}
}

// The replicas remember neither its absence nor any lost holder, so it shows only what any liar could.
func TestKnownBugWhatAMemberRestoresAfterADayAwayIsLackingWithNoFlag(t *testing.T) {
	simulate(t, 12, func(w *world) {
		post, last := must(w.writersKey().Post(time.Now().Add(-time.Hour), word)), w.from(wordShard().Home)[10]
		w.plant([]*device{last}, shard.Entry{Shard: wordShard(), Record: post})
		w.noteReturn(last, 1)
		w.start()
		time.Sleep(3 * due)
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, word); !partial && len(found) == 0 {
				return errors.New("a whole answer lacks the post")
			}
			return nil
		})
	})
}

// No visit finds a quorum among two, but the one that stays has everything.
func TestAReturnerStopsOnceItsOnlyFellowHasAll(t *testing.T) {
	for name, note := range map[string]byte{"from a day away": 1, "from its own side": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(w *world) {
				returner := w.members[1]
				w.noteReturn(returner, note)
				w.start()
				w.publish(1)
				w.check(w.members[0].Shutdown(w.ctx))
				time.Sleep(3 * due)
				ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
				defer cancel()
				if err := returner.Shutdown(ctx); err != nil || ctx.Err() != nil {
					w.Errorf("it did not stop by itself within a minute: %v", err)
				}
				if len(w.entries(w.members[2], wordShard())) != 1 {
					w.Error("the member that stays lacks the post")
				}
			})
		})
	}
}

package hostile

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// askedLog has what the members have been asked by the reader, or for it, and when.
type askedLog struct {
	mu      sync.Mutex
	reads   []loggedRead
	lookups map[ring.Position]time.Time
}

type loggedRead struct {
	wire.Read
	at time.Time
}

// logAsking leaves the members their links.
func (w *world) logAsking() *askedLog {
	log := &askedLog{lookups: map[ring.Position]time.Time{}}
	w.corruptSlowly(w.members, []trick{
		on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			log.mu.Lock()
			if c.from.ID == w.reader.peer().ID {
				log.reads = append(log.reads, loggedRead{c.request.Body, time.Now()})
			}
			log.mu.Unlock()
			return c.honest()
		}),
		on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			log.mu.Lock()
			if _, again := log.lookups[c.request.Pos]; !again && c.from.ID == w.reader.peer().ID {
				log.lookups[c.request.Pos] = time.Now()
			}
			log.mu.Unlock()
			return c.honest()
		}),
	})
	return log
}

func (w *world) corruptSlowly(devices []*device, tricks []trick) {
	for _, d := range devices {
		d.hostile, d.tricks = true, append(d.tricks, tricks...)
	}
}

func (l *askedLog) readsThat(are func(wire.Read) bool) []loggedRead {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.reads), func(r loggedRead) bool { return !are(r.Read) })
}

func (l *askedLog) lookedUp(s shard.Shard) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lookups[s.Position()]
}

func asksProofs(read wire.Read) bool { return read.Proofs }

func delayReadsThat(are func(*wire.Read) bool, by time.Duration) []trick {
	return []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if are(&c.request.Body) && !async.Sleep(c.ctx, by) {
			return wire.Reply[wire.Page]{}, c.ctx.Err()
		}
		return c.honest()
	})}
}

// plantPost gives a post to the holders of all its terms.
func (w *world) plantPost(text string, age time.Duration) *posting.Record {
	post := must(w.signerOf(w.writer).Post(time.Now().Add(-age), text))
	for _, term := range shard.TermsOf(post) {
		w.plant(w.holdersOf(term.Shard), shard.Entry{Shard: term.Shard, Record: post})
	}
	return post
}

func (w *world) expectOnce(query string, ids ...string) {
	w.Helper()
	if found, partial := w.search(w.reader, query); partial || !slices.Equal(found, ids) {
		w.Fatalf("it found %d posts (partial: %t), not the %d that were saved", len(found), partial, len(ids))
	}
}

func TestAChildIsReadWhileItsHomeStillOwesARecord(t *testing.T) {
	simulate(t, 16, func(w *world) {
		const owedFor = 300 * time.Millisecond
		log, h := w.logAsking(), anHourAgo(34)
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: h})
		ids := append([]string{w.plantPost(word, time.Minute).ID.String()}, w.plantInChildren(h, 3)...)
		wantsRecords := func(read *wire.Read) bool { return read.Shard == wordShard() && !read.Brief }
		w.corruptSlowly(w.members, delayReadsThat(wantsRecords, owedFor))
		w.start()
		w.expectOnce(word, ids...)
		if after := log.lookedUp(wordShard().Children(h)[0]).Sub(log.lookedUp(wordShard())); after >= owedFor {
			w.Errorf("the child was looked up %v after the home", after)
		}
	})
}

// Of several children, one is sure to have too few replicas awake.
func TestAFewChildrenAreAskedOfAllTheirHoldersAtOnce(t *testing.T) {
	simulate(t, 16, func(w *world) {
		log := w.logAsking()
		var ids []string
		for i := range 6 {
			h := shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now().Add(-time.Duration(i+1)*time.Hour)), 34)}
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: h})
			ids = append(ids, w.plantInChildren(h, 1)...)
		}
		w.corruptSlowly(w.members, onPagesOf(wordShard(), func(page *wire.Page) { page.Scanned = shard.SmallCapacity }))
		w.start()
		w.expectOnce(word, ids...)
		reads := log.readsThat(func(read wire.Read) bool { return read.Shard != wordShard() })
		if len(reads) < 6*overlay.RoutePeers || reads[6*overlay.RoutePeers-1].at.Sub(reads[0].at) > 4*honestDelay {
			w.Errorf("%d holders were asked, in %v", len(reads), reads[len(reads)-1].at.Sub(reads[0].at))
		}
	})
}

func TestAPageThatProvesItselfWaitsForNoFourthHolderOfALane(t *testing.T) {
	simulate(t, 16, func(w *world) {
		log, h := w.logAsking(), shard.Lanes(posting.OrderAt(time.Now().Add(due)), 1)
		lane := wordShard().Children(h)[0]
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: h})
		var ids []string
		for i := range api.DefaultLimit {
			post := must(w.signerOf(w.writer).Post(time.Now().Add(due-time.Duration(i)*time.Millisecond), word))
			w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: post})
			ids = append(ids, post.ID.String())
		}
		holders := w.holdersOf(lane)
		w.corruptSlowly([]*device{holders[1], holders[3], holders[5], holders[6]},
			ignoreReadsThat(func(read *wire.Read) bool { return read.Shard == lane }))
		w.start()
		w.expectOnce(word, ids...)
		if took := time.Since(log.lookedUp(lane)); took > 400*time.Millisecond {
			w.Errorf("the lane took %v", took)
		}
	})
}

func TestTheLanesOfAWordBesideAHashtagAreLookedUpAtOnceAndReadOnlyIfItHasFlared(t *testing.T) {
	simulate(t, 16, func(w *world) {
		const query = "#elk " + word
		log, home := w.logAsking(), wordShard().Home
		widths := wire.Widths{byte(home >> 56), byte(home >> 48), byte(home >> 40), byte(home >> 32), 4}
		counts := string(heavy.CountsOf(map[string]float64{word: 0.1}))
		w.corruptSlowly(w.members, []trick{
			on(wire.WidthsMethod, func(call[struct{}, wire.Widths]) (wire.Widths, error) { return widths, nil }),
			on(wire.CountsMethod, func(call[struct{}, string]) (string, error) { return counts, nil }),
		})
		post := w.plantPost(query, time.Minute)
		w.start()
		w.reader.HeavyTerms().RenewCounts(w.ctx)
		w.reader.HeavyTerms().RenewWidths(w.ctx)
		began := time.Now()
		w.expectOnce(query, post.ID.String())
		for _, lane := range wordShard().Children(shard.Lanes(posting.OrderAt(began), 4)) {
			if after := log.lookedUp(lane).Sub(began); after < 0 || after > 4*honestDelay {
				w.Errorf("lane %d was looked up after %v", lane.Lane, after)
			}
		}
		time.Sleep(time.Second)
		if reads := log.readsThat(func(read wire.Read) bool { return read.Shard.Home == home }); len(reads) > 0 {
			w.Errorf("the word's holders got %d reads", len(reads))
		}
	})
}

// Both terms are read, and the hashtag's answer comes while the word's shard owes a proof.
func TestATermThatWasOutrunFlagsNoAnswer(t *testing.T) {
	simulate(t, 16, func(w *world) {
		const query = "#longest " + word
		log, post := w.logAsking(), w.plantPost(query, time.Minute)
		w.corruptSlowly(w.holdersOf(wordShard())[:1], markIn(wordShard(), post))
		w.corruptSlowly(w.members, slices.Concat(
			ignoreReadsThat(func(read *wire.Read) bool { return read.Proofs }),
			delayReadsThat(func(read *wire.Read) bool { return read.Shard != wordShard() }, 200*time.Millisecond)))
		w.start()
		if w.expectOnce(query, post.ID.String()); len(log.readsThat(asksProofs)) == 0 {
			w.Error("no proof was asked for")
		}
	})
}

// withDeletedPosts runs a test in which the word has a post, and so many tombstones above it.
func withDeletedPosts(t *testing.T, n int, test func(w *world, live *posting.Record, deleted []*posting.Record)) {
	simulate(t, 16, func(w *world) {
		var deleted []*posting.Record
		for i := range n {
			post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Duration(i+1)*time.Minute), word))
			tombstone := must(w.signerOf(w.writer).Tombstone(post.ID))
			w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Record: tombstone})
			deleted = append(deleted, post)
		}
		test(w, w.plantPost(word, time.Hour), deleted)
	})
}

// The liar is a standby, which is asked for references. A few tombstones come in full, and more as marks.
func TestAReferenceToADeletedPostCostsNoRoundTrip(t *testing.T) {
	for name, n := range map[string]int{"few": wire.FewShadows, "more": wire.FewShadows + 1} {
		t.Run(name, func(t *testing.T) {
			withDeletedPosts(t, n, func(w *world, live *posting.Record, deleted []*posting.Record) {
				log := w.logAsking()
				w.corrupt(w.holdersOf(wordShard())[5:6], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
					if page.Marks = nil; read.Brief {
						page.Refs = []wire.Ref{wire.RefToPost(deleted[0].ID), wire.RefToPost(live.ID)}
					} else {
						page.Records = [][]byte{deleted[0].Raw, live.Raw}
					}
				}))
				w.start()
				w.expectOnce(word, live.ID.String())
				if reads := log.readsThat(func(read wire.Read) bool { return !read.Brief }); len(reads) > 2 {
					w.Errorf("%d requests were for records or proofs", len(reads))
				}
			})
		})
	}
}

// Five pages mark the post, but the fifth also lists it, as it would if a tombstone had been made to share its mark.
func TestFourLiarsOutvoteNoReference(t *testing.T) {
	withDeletedPosts(t, 0, func(w *world, live *posting.Record, _ []*posting.Record) {
		holders := w.holdersOf(wordShard())
		w.corrupt(holders[:4], markIn(wordShard(), live))
		w.corruptSlowly(holders[4:5], ignoreReadsThat(func(*wire.Read) bool { return true }))
		w.corruptSlowly(holders[5:6], onPagesOf(wordShard(), func(page *wire.Page) {
			page.Marks = []wire.Mark{wire.MarkOf(live.ID)}
		}))
		w.start()
		w.expect([]string{live.ID.String()})
	})
}

func TestSomeDozenTombstonesInARivalLanePutNoOlderPostInDoubt(t *testing.T) {
	withAPostInALane(t, func(w *world, post *posting.Record, _, rival shard.Shard) {
		log, signer := w.logAsking(), w.signerOf(w.writer)
		for i := range wire.LaneMarks - 1 {
			deleted := must(signer.Post(post.ID.Time().Add(time.Duration(81-2*i)*time.Microsecond), word))
			w.plant(w.holdersOf(rival), shard.Entry{Shard: rival, Record: must(signer.Tombstone(deleted.ID))})
		}
		w.start()
		if w.expectOnce(word, post.ID.String()); len(log.readsThat(asksProofs)) > 0 {
			w.Error("proofs were asked for")
		}
	})
}

package sets_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// drainTime is enough for a shard to move what it has handed over, and to drop it.
const drainTime = 90 * time.Second

// burst saves posts from one peer, side by side.
func burst(w *World, writer *Peer, n int, gap time.Duration, draft func(int) api.Draft) []api.Receipt {
	alone := *w
	alone.Peers = []*Peer{writer}
	return alone.PublishAround(nil, n, gap, draft)
}

// neverSilentlyShort searches once a second for a while. Every answer must be flagged, or as long as it should be.
func neverSilentlyShort(w *World, reader *Peer, query string, posts int, lasting time.Duration) {
	w.T.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second) {
		answer := Must(reader.Search(w.Ctx, api.Request{Query: query, Limit: 100}))
		if !answer.Partial && len(answer.Results) != min(posts, 100) {
			w.T.Fatalf("a whole answer has %d of %d posts", len(answer.Results), posts)
		}
	}
}

// holdersOfHandovers counts the running peers that have some hand-over of a shard.
func holdersOfHandovers(w *World, s shard.Shard) (holders int) {
	for _, p := range w.Peers {
		if !p.Up {
			continue
		}
		copied := p.Disk.Snapshot().Open()
		if len(handoverKeys(copied, s)) > 0 {
			holders++
		}
		_ = copied.Close() // nothing was written
	}
	return holders
}

func handoverKeys(in store.Store, s shard.Shard) (keys []shard.Key) {
	from, to := shard.KeyAt(s.Position(), shard.Top().Next()), shard.KeyAt(s.Position(), posting.LastAt(1<<64-1))
	_ = in.View(func(tx store.Reader) error { // a closed store holds nothing
		tx.Ascend(store.Postings, from[:], to[:], func(k, _ []byte) bool { keys = append(keys, shard.Key(k)); return true })
		return nil
	})
	return keys
}

func recordsAtHome(p *Peer, word string) (records int) {
	copied, home := p.Disk.Snapshot().Open(), shard.Word(word).Shard.Home
	defer copied.Close()
	from, to := shard.KeyAt(home, posting.ID{}), shard.KeyAt(home, shard.Top())
	Must(0, copied.View(func(tx store.Reader) error {
		tx.Ascend(store.Postings, from[:], to[:], func(_, _ []byte) bool { records++; return true })
		return nil
	}))
	return records
}

// flare saves a burst of posts that gets the word lanes, well before the end of their epoch.
func flare(w *World, writer *Peer, meanwhile func()) []api.Receipt {
	w.Save(writer, api.Draft{Text: "hello"})
	if left := time.Until(posting.FirstAt(shard.EpochAt(posting.OrderAt(time.Now())).Last()).Time()); left < time.Minute {
		time.Sleep(left + time.Second)
	}
	meanwhile()
	return burst(w, writer, 60, time.Millisecond, func(i int) api.Draft { return api.Draft{Text: "flare" + MarksFor(i)} })
}

func TestLanesOutliveAllButOneOfTheirHolders(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		writer, reader, crashing, away := w.AddOutsider(), w.AddOutsider(), w.Peers[1:3], w.Peers[3:5]
		var heal func()
		var cut time.Time
		posts := flare(w, writer, func() { heal, cut = w.CutOff(away, writer, reader), time.Now() })
		time.Sleep(time.Until(cut.Add(7500 * time.Millisecond)))
		if holders := holdersOfHandovers(w, shard.Word("flare").Shard); holders != 3 {
			t.Fatalf("%d peers have the lanes", holders)
		}
		// The writer would go on offering its posts to the two that lack them.
		killAfter(w, 0, slices.Concat(crashing, []*Peer{writer}))()
		time.Sleep(time.Until(cut.Add(35 * time.Second)))
		heal()
		neverSilentlyShort(w, reader, "flare", len(posts), time.Minute)
		w.ExpectTied("flare", posts, 20)
		w.Grow(2)
		neverSilentlyShort(w, reader, "flare", len(posts), Due)
		w.ExpectTied("flare", posts, 20)
	})
}

// One author's ties leave nothing behind, in the home or in its child.
func TestDrainedTiesOutliveACrashAndThreeJoins(t *testing.T) {
	Long(t)
	InWorld(t, 3, 10000, func(_ *testing.T, w *World) {
		writer := w.AddOutsider()
		posts := burst(w, writer, shard.SmallCapacity+300, 5*time.Millisecond, TiedAt(time.Now().Add(-time.Hour)))
		time.Sleep(drainTime)
		w.Kill(w.Peers[1])
		for range 3 {
			w.Add()
		}
		neverSilentlyShort(w, writer, "talk", len(posts), time.Minute)
		w.ExpectTied("talk", posts, 100)
		w.ExpectTied("from:"+Must(writer.Identities(w.Ctx))[0].Key, posts, 100)

		// One signer has gone, and one holder is left.
		loseHandovers(w, w.Peers[2:], "talk")
		w.ExpectTied("talk", posts, 100)
	})
}

// forgetHandovers stops a peer and takes all its hand-overs off its disk.
func forgetHandovers(w *World, p *Peer) {
	w.Kill(p)
	s := p.Disk.Open()
	defer s.Close()
	err := s.Update(func(tx store.Writer) (err error) {
		var keys []shard.Key
		tx.Ascend(store.Postings, nil, nil, func(k, _ []byte) bool {
			if _, isHandover := shard.HandoverOf(posting.ID(k[8:])); isHandover {
				keys = append(keys, shard.Key(k))
			}
			return true
		})
		for i := 0; i < len(keys) && err == nil; i++ {
			err = tx.Delete(store.Postings, keys[i][:])
		}
		return err
	})
	if err != nil {
		w.T.Fatal(err)
	}
}

// loseHandovers restarts some peers as if they had passed every hand-over over.
// A minute later they must have the word's again.
func loseHandovers(w *World, losers []*Peer, word string) {
	w.T.Helper()
	home := shard.Word(word).Shard
	all := quorum.Count(w.Peers, func(p *Peer) bool { return p.Up })
	for _, p := range losers {
		forgetHandovers(w, p)
	}
	for _, p := range losers {
		w.Start(p)
	}
	if holders := holdersOfHandovers(w, home); holders != all-len(losers) {
		w.T.Fatalf("%d peers have the hand-over", holders)
	}
	time.Sleep(time.Minute)
	if holders := holdersOfHandovers(w, home); holders != all {
		w.T.Errorf("%d peers have the hand-over again", holders)
	}
}

func TestLanesThatMostReplicasHaveLostAreFoundAgain(t *testing.T) {
	for size := 3; size <= 6; size++ {
		t.Run(fmt.Sprint(size, " peers"), func(t *testing.T) {
			InWorld(t, size, 10000, func(_ *testing.T, w *World) {
				posts := flare(w, w.AddOutsider(), func() {})
				time.Sleep(drainTime)
				loseHandovers(w, w.Peers[1:], "flare")
				w.ExpectTied("flare", posts, 100)
			})
		})
	}
}

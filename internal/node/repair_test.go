package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/replica"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	holders = ring.Replicas + replica.Standbys
	// terms is the number of shards that each post of fill goes to: its words, and its author's.
	terms = 22
)

// fill publishes posts whose words are spread over the ring, and waits until their claims have lapsed.
func (w *world) fill(posts int) []api.Receipt {
	receipts := w.publishMany(posts, 50*time.Millisecond, func(i int) api.Draft {
		words := []string{"all"}
		for n := range terms - 2 {
			words = append(words, fmt.Sprintf("w%dx%d", i, n))
		}
		return api.Draft{Text: strings.Join(words, " ")}
	})
	time.Sleep(2 * time.Minute)
	return receipts
}

// totals adds up what the running peers store, and what they have sent for repair.
func (w *world) totals() (postings int, repair int64) {
	for _, p := range w.peers {
		if p.up {
			status := must(p.Status(w.ctx))
			postings, repair = postings+status.Postings, repair+int64(status.BytesSent.Repair)
		}
	}
	return postings, repair
}

func TestALostCopyIsSentOnceAndOnlyAfterANapWouldHaveEnded(t *testing.T) {
	inWorld(t, 10, 1000, func(t *testing.T, w *world) {
		// A peer whose view lagged after the joins may hold an eighth copy of some.
		postings := len(w.fill(80)) * terms * holders
		gone := w.peers[3]
		lost := must(gone.Status(w.ctx)).StoreBytes
		w.kill(gone)
		_, before := w.totals()

		time.Sleep(4 * time.Minute)
		if _, sent := w.totals(); sent-before > lost/3 {
			t.Errorf("%d bytes were sent for %d that may yet return", sent-before, lost)
		}
		time.Sleep(9 * time.Minute)
		if now, sent := w.totals(); now < postings || sent-before > lost {
			t.Errorf("%d of %d postings, for %d bytes sent and %d lost", now, postings, sent-before, lost)
		}
	})
}

// Among eight peers nearly every range has both sleepers among its seven holders, and so no standby left.
func TestTwoNapsAtOnceCostNoFirstCopies(t *testing.T) {
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		receipts, held := w.fill(80), int64(0)
		_, before := w.totals()
		for _, p := range w.peers[3:5] {
			status := must(p.Status(w.ctx))
			held, before = held+status.StoreBytes, before-int64(status.BytesSent.Repair)
			w.kill(p)
		}
		time.Sleep(4 * time.Minute)
		w.expect("all", receipts...)
		if _, sent := w.totals(); sent-before > held/10 {
			t.Errorf("%d bytes were sent for %d that may yet return", sent-before, held)
		}
	})
}

func TestARestartedPeerFetchesOnlyWhatItMissed(t *testing.T) {
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		w.fill(80)
		p := w.peers[3]
		held := must(p.Status(w.ctx)).StoreBytes
		w.kill(p)
		w.fill(2)
		_, before := w.totals()
		w.start(p)
		time.Sleep(5 * time.Second)
		if _, sent := w.totals(); must(p.Status(w.ctx)).Role != api.Storing || sent-before > held/5 {
			t.Errorf("it is %s after %d bytes of repair, and held %d", must(p.Status(w.ctx)).Role, sent-before, held)
		}
	})
}

// The losses come too fast for the standbys to be refilled, so most new replicas start from nothing.
func TestReplicasWithoutStandbysCopyEverythingBeforeTheyAnswer(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		receipts := w.fill(80)
		postings := (len(receipts)*terms + len(w.peers)) * ring.Replicas // each peer's author has a card
		for _, p := range w.peers[ring.Replicas:] {
			w.kill(p)
			time.Sleep(30 * time.Second)
			w.expect("all", receipts...)
		}
		if now, _ := w.totals(); now != postings {
			t.Errorf("the last five hold %d postings, not %d", now, postings)
		}
	})
}

func TestCopiesOutsideTheWindowAreKeptForAnHourAndThenDropped(t *testing.T) {
	inWorld(t, holders, 1000, func(t *testing.T, w *world) {
		receipts := w.fill(10)
		postings, _ := w.totals()
		w.grow(1)
		time.Sleep(50 * time.Minute)
		if now, _ := w.totals(); now <= postings {
			t.Errorf("%d postings after a join, and %d before", now, postings)
		}
		time.Sleep(55 * time.Minute)
		if now, _ := w.totals(); now != postings {
			t.Errorf("%d postings are left, of which %d are needed", now, postings)
		}
		w.expect("all", receipts...)
	})
}

func TestNapsThatKeepComingFillTheStandbys(t *testing.T) {
	inWorld(t, 10, 1000, func(t *testing.T, w *world) {
		postings, sleeper := len(w.fill(80))*terms*holders, w.peers[3]
		held := must(sleeper.Status(w.ctx)).Postings
		w.kill(sleeper)
		time.Sleep(3 * time.Minute)
		if now, _ := w.totals(); now > postings-held/2 {
			t.Errorf("%d of %d postings during the first nap, of which the sleeper has %d", now, postings, held)
		}
		w.start(sleeper)
		time.Sleep(10 * time.Minute)
		w.kill(sleeper)
		time.Sleep(3 * time.Minute)
		if now, _ := w.totals(); now < postings {
			t.Errorf("%d of %d postings during the second nap", now, postings)
		}
	})
}

// Two shards hold everything, and no cut by position divides a shard.
func TestEveryReplicaSendsPartOfALargeShard(t *testing.T) {
	inWorld(t, ring.Replicas-1, 10_000, func(t *testing.T, w *world) {
		if err := copyALargeShard(t, w, func() {
			w.restartAll(func(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond })
		}); err != nil {
			t.Error(err)
		}
	})
}

// The copy can be over before every replica has had a turn.
func TestEveryReplicaSendsPartOfALargeShardWithNoBudget(t *testing.T) {
	inWorld(t, ring.Replicas-1, 10_000, func(t *testing.T, w *world) {
		knownbug.Sometimes(t, func() error { return copyALargeShard(t, w, func() {}) })
	})
}

// copyALargeShard has a peer join, and returns an error if some replica sent it next to nothing.
func copyALargeShard(t *testing.T, w *world, beforeTheCopy func()) error {
	const posts = 2000
	for range posts {
		w.save(w.peers[0], api.Draft{Text: "all"})
		time.Sleep(300 * time.Millisecond) // too slow for lanes
	}
	beforeTheCopy()
	time.Sleep(2 * time.Minute)
	var sent []int64
	for _, p := range w.peers {
		sent = append(sent, -int64(must(p.Status(w.ctx)).BytesSent.Repair))
	}
	w.grow(1)
	joined, total := must(w.peers[len(sent)].Status(w.ctx)), int64(0)
	for i := range sent {
		sent[i] += int64(must(w.peers[i].Status(w.ctx)).BytesSent.Repair)
		total += sent[i]
	}
	if joined.Postings < 2*posts || total > joined.StoreBytes {
		t.Errorf("%d bytes were sent for %d postings of %d bytes", sent, joined.Postings, joined.StoreBytes)
	}
	if slices.Min(sent) < total/20 {
		return fmt.Errorf("the replicas sent %d bytes", sent)
	}
	return nil
}

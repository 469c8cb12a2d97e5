package sets_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/server/replica"
)

const (
	holders = ring.Replicas + replica.Standbys
	// terms is the number of shards that each post of fill goes to: its words, and its author's.
	terms = 22
)

// fill publishes posts whose words are spread over the ring, and waits until their claims have lapsed.
func fill(w *World, posts int) []api.Receipt {
	receipts := w.PublishMany(posts, 50*time.Millisecond, func(i int) api.Draft {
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
func totals(w *World) (postings int, repair int64) {
	for _, p := range w.Peers {
		if p.Up {
			status := Must(p.Status(w.Ctx))
			postings, repair = postings+status.Postings, repair+int64(status.BytesSent.Repair)
		}
	}
	return postings, repair
}

func TestALostCopyIsSentOnceAndOnlyAfterANapWouldHaveEnded(t *testing.T) {
	InWorld(t, 10, 1000, func(t *testing.T, w *World) {
		// A peer whose view lagged after the joins may hold an eighth copy of some.
		postings := len(fill(w, 80)) * terms * holders
		gone := w.Peers[3]
		lost := Must(gone.Status(w.Ctx)).StoreBytes
		w.Kill(gone)
		_, before := totals(w)

		time.Sleep(4 * time.Minute)
		if _, sent := totals(w); sent-before > lost/3 {
			t.Errorf("%d bytes were sent for %d that may yet return", sent-before, lost)
		}
		time.Sleep(9 * time.Minute)
		if now, sent := totals(w); now < postings || sent-before > lost {
			t.Errorf("%d of %d postings, for %d bytes sent and %d lost", now, postings, sent-before, lost)
		}
	})
}

// Among eight peers nearly every range has both sleepers among its seven holders, and so no standby left.
func TestTwoNapsAtOnceCostNoFirstCopies(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		receipts, held := fill(w, 80), int64(0)
		_, before := totals(w)
		for _, p := range w.Peers[3:5] {
			status := Must(p.Status(w.Ctx))
			held, before = held+status.StoreBytes, before-int64(status.BytesSent.Repair)
			w.Kill(p)
		}
		time.Sleep(4 * time.Minute)
		w.Expect("all", receipts...)
		if _, sent := totals(w); sent-before > held/10 {
			t.Errorf("%d bytes were sent for %d that may yet return", sent-before, held)
		}
	})
}

func TestARestartedPeerFetchesOnlyWhatItMissed(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		fill(w, 80)
		p := w.Peers[3]
		held := Must(p.Status(w.Ctx)).StoreBytes
		w.Kill(p)
		fill(w, 2)
		_, before := totals(w)
		w.Start(p)
		time.Sleep(quorum.AnswerLife + quorum.RoundTime)
		if _, sent := totals(w); Must(p.Status(w.Ctx)).Role != api.Storing || sent-before > held/5 {
			t.Errorf("it is %s after %d bytes of repair, and held %d", Must(p.Status(w.Ctx)).Role, sent-before, held)
		}
	})
}

// The losses come too fast for the standbys to be refilled, so most new replicas start from nothing.
func TestReplicasWithoutStandbysCopyEverythingBeforeTheyAnswer(t *testing.T) {
	Long(t)
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		receipts := fill(w, 80)
		postings := (len(receipts)*terms + len(w.Peers)) * ring.Replicas // each peer's author has a card
		for _, p := range w.Peers[ring.Replicas:] {
			w.Kill(p)
			time.Sleep(30 * time.Second)
			w.Expect("all", receipts...)
		}
		if now, _ := totals(w); now != postings {
			t.Errorf("the last five hold %d postings, not %d", now, postings)
		}
	})
}

func TestCopiesOutsideTheWindowAreKeptForAnHourAndThenDropped(t *testing.T) {
	Long(t)
	InWorld(t, holders, 1000, func(t *testing.T, w *World) {
		receipts := fill(w, 10)
		postings, _ := totals(w)
		w.Grow(1)
		time.Sleep(50 * time.Minute)
		if now, _ := totals(w); now <= postings {
			t.Errorf("%d postings after a join, and %d before", now, postings)
		}
		time.Sleep(55 * time.Minute)
		if now, _ := totals(w); now != postings {
			t.Errorf("%d postings are left, of which %d are needed", now, postings)
		}
		w.Expect("all", receipts...)
	})
}

func TestNapsThatKeepComingFillTheStandbys(t *testing.T) {
	Long(t)
	InWorld(t, 10, 1000, func(t *testing.T, w *World) {
		postings, sleeper := len(fill(w, 80))*terms*holders, w.Peers[3]
		held := Must(sleeper.Status(w.Ctx)).Postings
		w.Kill(sleeper)
		time.Sleep(3 * time.Minute)
		if now, _ := totals(w); now > postings-held/2 {
			t.Errorf("%d of %d postings during the first nap, of which the sleeper has %d", now, postings, held)
		}
		w.Start(sleeper)
		time.Sleep(10 * time.Minute)
		w.Kill(sleeper)
		time.Sleep(3 * time.Minute)
		if now, _ := totals(w); now < postings {
			t.Errorf("%d of %d postings during the second nap", now, postings)
		}
	})
}

// Two shards hold everything, and no cut by position divides a shard.
func TestEveryReplicaSendsPartOfALargeShard(t *testing.T) {
	Long(t)
	InWorld(t, ring.Replicas-1, 10_000, func(t *testing.T, w *World) {
		if err := copyALargeShard(t, w, func() {
			w.RestartAll(func(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond })
		}); err != nil {
			t.Error(err)
		}
	})
}

// The copy can be over before every replica has had a turn.
func TestKnownBugWithNoBudgetOneReplicaSendsNextToNoneOfALargeShard(t *testing.T) {
	Long(t)
	knownbug.Seldom(t, 40, func(t *testing.T) (bug error) {
		InWorld(t, ring.Replicas-1, 10_000, func(t *testing.T, w *World) {
			bug = copyALargeShard(t, w, func() {})
		})
		return bug
	})
}

// copyALargeShard has a peer join, and returns an error if some replica sent it next to nothing.
func copyALargeShard(t *testing.T, w *World, beforeTheCopy func()) error {
	const posts = 2000
	for range posts {
		w.Save(w.Peers[0], api.Draft{Text: "all"})
		time.Sleep(300 * time.Millisecond) // too slow for lanes
	}
	beforeTheCopy()
	time.Sleep(2 * time.Minute)
	var sent []int64
	for _, p := range w.Peers {
		sent = append(sent, -int64(Must(p.Status(w.Ctx)).BytesSent.Repair))
	}
	w.Grow(1)
	joined, total := Must(w.Peers[len(sent)].Status(w.Ctx)), int64(0)
	for i := range sent {
		sent[i] += int64(Must(w.Peers[i].Status(w.Ctx)).BytesSent.Repair)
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

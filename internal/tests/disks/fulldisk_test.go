package disks_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAClientOnAFullDiskSaysSoAndCanStillTakeThingsBack(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		client := w.AddOutsider()
		Must(client.SetProfile(w.Ctx, api.ProfileDraft{Username: "myself"}))
		keyed := Must(App(w.Peers[0]).Publish(w.Ctx, api.Draft{Text: "keyed"}))
		time.Sleep(Due)
		saysFull := func() bool {
			return slices.ContainsFunc(Must(client.Status(w.Ctx)).Problems, func(p api.Problem) bool { return p.Code == "disk_full" })
		}
		client.Disk.SetFull(true)
		if _, err := client.Publish(w.Ctx, api.Draft{Text: "no room"}); !errors.Is(err, api.ErrDiskFull) || !saysFull() {
			t.Errorf("a post gets %v, and the status says full: %t", err, saysFull())
		}
		if state, err := App(client).Delete(w.Ctx, keyed.ID, ""); state != api.Saved {
			t.Errorf("a delete by a key that is new here is %q: %v", state, err)
		}
		if removal, err := client.RemoveProfile(w.Ctx, ""); removal.State != api.Saved {
			t.Errorf("the profile's removal is %q: %v", removal.State, err)
		}
		if client.Disk.SetFull(false); saysFull() {
			t.Error("the status still says full")
		}
	})
}

// A profile is shown only once it is on disk, or a restart could show an older one.
func TestAClientOnAFullDiskFindsPeopleThatItHasNotSeen(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		client := w.AddOutsider()
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(Due)
		client.Disk.SetFull(true)
		answer := Must(client.People(w.Ctx, api.Request{Query: "ana"}))
		if len(answer.Results) == 0 && !answer.Partial {
			t.Fatal("the answer lacks the profile, and is not flagged")
		}
		knownbug.Always(t, func() error {
			if len(answer.Results) == 0 {
				return errors.New("the answer is flagged and empty")
			}
			return nil
		})
	})
}

// oneOfThreeFills fills a disk while it lacks a post that its fellows hold.
func oneOfThreeFills(w *World) (full *Peer) {
	full = w.Peers[0]
	held := Must(full.Status(w.Ctx)).Postings
	var publishing sync.WaitGroup
	publishing.Go(func() { Must(w.Peers[1].Publish(w.Ctx, longPost(0))) })
	for Must(full.Status(w.Ctx)).Postings == held {
		time.Sleep(time.Millisecond)
	}
	full.Disk.SetFull(true)
	publishing.Wait()
	time.Sleep(30 * time.Second)
	return full
}

func TestOneFullDiskAmongThreeStopsNoDelete(t *testing.T) {
	InWorld(t, 3, 100, func(t *testing.T, w *World) {
		first := w.Save(w.Peers[0], api.Draft{Text: "regret"})
		w.Save(w.Peers[0], api.Draft{Text: "regret again"})
		full := oneOfThreeFills(w)
		if state, err := full.Delete(w.Ctx, first.ID, ""); state != api.Saved {
			t.Fatalf("the delete is %q: %v", state, err)
		}
		w.Purge(full, api.Purge{All: true})
		time.Sleep(Due)
		w.Expect("regret")
		w.Pend(w.Peers[1], api.Draft{Text: "no room"})
	})
}

// A removal needs a slot, and a claim does not show what it is for.
func TestKnownBugOneFullDiskAmongThreeKeepsAProfile(t *testing.T) {
	InWorld(t, 3, 100, func(t *testing.T, w *World) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		removal := Must(oneOfThreeFills(w).RemoveProfile(w.Ctx, ""))
		knownbug.Always(t, func() error {
			if removal.State != api.Saved {
				return errors.New("the removal is pending")
			}
			return nil
		})
	})
}

func TestDisksThatFillOneAfterAnotherFlagNoReads(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		storing, writer, words := w.Peers, w.AddOutsider(), Numbered("word", 20)
		time.Sleep(30 * time.Second)
		for i, p := range storing {
			p.Disk.SetFull(true)
			Must(writer.Publish(w.Ctx, api.Draft{Text: strings.Join(words[i:], " ")}))
		}
		time.Sleep(2 * time.Minute)
		for _, word := range words {
			if Must(writer.Search(w.Ctx, api.Request{Query: word})).Partial {
				t.Errorf("%s is flagged, though every peer runs and can read", word)
			}
		}
	})
}

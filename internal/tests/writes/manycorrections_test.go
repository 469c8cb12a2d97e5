package writes_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Three devices edit and delete some posts while they come and go, and members restart.
func TestRandomEditsAndDeletesOfPostsEndAlikeUnderEveryWord(t *testing.T) {
	InWorld(t, 9, 1000, func(t *testing.T, w *World) {
		rng, words := rand.New(rand.NewPCG(rand.Uint64(), 0)), Numbered("w", 6)
		members, phone := slices.Clone(w.Peers), w.Phone()
		devices := []*Peer{phone, w.LaptopOf(phone), w.LaptopOf(phone)}
		textFor := func(step int) string {
			return fmt.Sprint(words[rng.IntN(len(words))], " ", words[rng.IntN(len(words))], " step", step)
		}
		var ids []string
		want := map[string]string{} // the last text that was taken, or none once a delete was
		for i := range 5 {
			text := textFor(-i)
			ids = append(ids, w.Save(devices[i%3], api.Draft{Text: text}).ID)
			want[ids[i]] = text
		}
		restarted := map[string]bool{}  // the texts that were pending at a restart of their device
		editors := map[string][]*Peer{} // by post
		for step := range 70 {
			device, id := devices[rng.IntN(3)], ids[rng.IntN(len(ids))]
			switch act := rng.IntN(30); {
			case act < 6:
				Offline(device, act < 3)
			case act < 9:
				for _, write := range Must(device.Pending(w.Ctx)) {
					restarted[write.Text] = true
				}
				w.Restart(device)
			case act == 9:
				w.Tune = nil // or it would come back as a client
				w.Restart(members[1+rng.IntN(len(members)-1)])
				w.Tune = ClientOnly
			case act == 10:
				Must(device.Delete(w.Ctx, id, ""))
				delete(want, id)
			default:
				text := textFor(step)
				_, err := device.Edit(w.Ctx, id, api.Edit{Text: text})
				if err == nil {
					editors[id] = append(editors[id], device)
				}
				if _, lives := want[id]; err == nil && lives {
					want[id] = text
				} else if err != nil && !errors.Is(err, api.ErrUnavailable) && (lives || !errors.Is(err, api.ErrNotFound)) {
					t.Fatalf("step %d: %v", step, err)
				}
			}
			time.Sleep(time.Second)
		}
		for _, device := range devices {
			Offline(device, false)
		}
		for _, device := range devices {
			mayBeHeld := undatable(device, restarted, editors)
			w.Eventually("nothing is pending", func() bool { return answerHolds(w, device, mayBeHeld, want) == 0 })
		}
		time.Sleep(time.Minute)
		for _, word := range words {
			expectUnder(w, word, want)
		}
		expectNoDuties(w)
	})
}

// undatable tells a device's edits that have met a restart, and another device's edit of their post.
func undatable(device *Peer, restarted map[string]bool, editors map[string][]*Peer) func(api.PendingWrite) bool {
	return func(write api.PendingWrite) bool {
		hasRival := slices.ContainsFunc(editors[write.Post], func(p *Peer) bool { return p != device })
		return write.Kind == api.EditWrite && write.Held == api.ByVersion && restarted[write.Text] && hasRival
	}
}

// answerHolds does as a member who knows which text came last, and returns the number of pending writes.
func answerHolds(w *World, device *Peer, mayBeHeld func(api.PendingWrite) bool, last map[string]string) int {
	pending := Must(device.Pending(w.Ctx))
	i := slices.IndexFunc(pending, func(write api.PendingWrite) bool { return write.Held != "" })
	switch {
	case i < 0:
	case !mayBeHeld(pending[i]):
		w.T.Fatalf("a write that needs no question is held: %+v", pending[i])
	case pending[i].Text == last[pending[i].Post]:
		Must(device.Confirm(w.Ctx, pending[i].ID))
	default:
		Must(device.Cancel(w.Ctx, pending[i].ID))
	}
	return len(pending)
}

// expectUnder checks that a word finds those of some texts, by id, that have it.
func expectUnder(w *World, word string, texts map[string]string) {
	answer, found := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: word})), map[string]string{}
	for _, post := range answer.Results {
		found[post.ID] = post.Text
	}
	want := maps.Clone(texts)
	maps.DeleteFunc(want, func(_, text string) bool { return !strings.Contains(text, word) })
	if answer.Partial || !maps.Equal(found, want) {
		w.T.Errorf("%s finds %q, want %q; partial: %v", word, found, want, answer.Partial)
	}
}

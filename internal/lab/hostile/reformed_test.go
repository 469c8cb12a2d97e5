package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// inShrunkenNetwork runs a test among what is left of a large network, and so under its rules, at a small one's cost.
func inShrunkenNetwork(t *testing.T, members int, test func(w *world, near []*device)) {
	simulate(t, members, func(w *world) {
		w.rules.Period = due // the writer's gate is near, and grants nothing in the period in which it resumes
		saved := standing.Saved{WholeAt: 1, Enrolled: 1, LargeFor: standing.LostAfter}
		for _, d := range w.members {
			saved.Seats = append(saved.Seats, standing.SavedSeat{Peer: d.peer()})
		}
		for _, d := range w.members {
			w.check(d.store.Update(func(tx store.Writer) error {
				return tx.Put(store.Meta, []byte(metakey.OverlayBaseline), must(codec.Marshal(saved)))
			}))
		}
		test(w, w.from(wordShard().Position()))
	})
}

func pick(devices []*device, ranks ...int) (picked []*device) {
	for _, rank := range ranks {
		picked = append(picked, devices[rank])
	}
	return picked
}

// expectFlagged requires a search to find just these posts, and to say that it may lack others.
func (w *world) expectFlagged(ids ...string) {
	w.Helper()
	if found, partial := w.search(w.reader, word); !partial || !slices.Equal(found, ids) {
		w.Fatalf("found %d of %d posts (partial: %t)", len(found), len(ids), partial)
	}
}

// The restarted one may be a snapshot, which has forgotten a set that it formed with the four.
func TestASetThatLosesFourVotersWhileOneRestartsSavesUnderTheFlag(t *testing.T) {
	for name, lost := range map[string][]int{"no replica": {5, 6, 7, 8}, "three replicas": {1, 2, 3, 6}} {
		t.Run(name, func(t *testing.T) {
			inShrunkenNetwork(t, 16, func(w *world, voters []*device) {
				w.start()
				earlier := w.publish(1)[0]
				time.Sleep(due)
				setState(pick(voters, lost...), simnet.Asleep)
				w.restart(voters[4])
				time.Sleep(due) // by when no lease is left
				later := w.saveWithin(time.Minute - due)
				time.Sleep(2 * due)
				w.expectFlagged(later, earlier)

				setState(pick(voters, lost[:2]...), simnet.Awake)
				time.Sleep(2 * due)
				w.expect([]string{later, earlier})
			})
		})
	}
}

func keepFencesSecret() []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		polled.Fenced = nil
		return polled, err
	})}
}

// Its original may be running at the old address, and be the fifth vote of the four. No fence makes up for it here.
func TestAVoterThatStartsAtANewAddressIsNoFifthVote(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, voters []*device) {
		w.corrupt(voters, keepFencesSecret())
		w.start()
		w.publish(1)
		time.Sleep(due)
		setState(voters[5:9], simnet.Asleep)
		voters[4].host = must(w.net.Add(voters[4].host.Link()))
		w.restart(voters[4])
		time.Sleep(due)
		post := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
		for _, want := range []api.State{api.Pending, api.Saved} {
			time.Sleep(80 * time.Second)
			if got := must(w.writer.Receipt(w.ctx, post.ID)).State; got != want {
				w.Fatalf("the post is %s, want %s", got, want)
			}
			setState(voters[5:6], simnet.Awake)
		}
	})
}

// The sleepers push their stand-ins out of earshot, and the three deaths defeat any roll call.
func TestARangeSavesAfterTwentyNeighboursWakeAtOnce(t *testing.T) {
	inShrunkenNetwork(t, 72, func(w *world, near []*device) {
		w.start()
		w.publish(1)
		setState(near[:21], simnet.Asleep)
		for _, d := range pick(near, 31, 33, 35) {
			d.host.Unplug()
		}
		time.Sleep(75 * time.Second)
		setState(near[:21], simnet.Awake)
		time.Sleep(2 * due)
		w.saveWithin(40 * time.Second)
	})
}

package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// inLargeNetwork runs a test with sparse tables, which stand for 435 members or more. No re-formed set saves there.
func inLargeNetwork(t *testing.T, test func(w *world, voters []*device)) {
	simulate(t, 130, func(w *world) {
		w.rules.Sparse = true
		test(w, w.from(wordShard().Position())[:ring.Voters])
	})
}

// saveWithin publishes a post with the word, and requires it to be saved in time.
func (w *world) saveWithin(limit time.Duration) string {
	w.Helper()
	id, err := w.trySaveWithin(limit)
	if err != nil {
		w.Fatal(err)
	}
	return id
}

func (w *world) trySaveWithin(limit time.Duration) (id string, _ error) {
	w.Helper()
	began := time.Now()
	id = must(w.writer.Publish(w.ctx, api.Draft{Text: word})).ID
	for must(w.writer.Receipt(w.ctx, id)).State != api.Saved {
		if time.Sleep(100 * time.Millisecond); time.Since(began) > limit {
			return id, fmt.Errorf("a post is not saved after %v", limit)
		}
	}
	w.Logf("saved after %v", time.Since(began).Round(100*time.Millisecond))
	return id, nil
}

func serves(d *device) bool {
	_, serving := d.Serving(wordShard().Position())
	return serving
}

func TestASetThatLosesThreeSavesAgainAndFlagsWhatTheyHeld(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		var deaf atomic.Bool
		while := func(anyCall) bool { return deaf.Load() }
		lost := voters[:ring.Quorum]
		w.corrupt(lost, shun(transport.ErrBusy, while, wire.PullMethod.Code, wire.FetchMethod.Code))
		w.corrupt(voters[ring.Quorum:ring.Replicas], refuse(transport.ErrSilent, while))
		w.start()
		deaf.Store(true)
		onlyTheirs := w.publish(1)[0]
		w.writer.host.Unplug() // or it would go on to a fourth
		w.writer = w.from(wordShard().Position())[50]
		setState(lost, simnet.Asleep)
		time.Sleep(time.Second)
		deaf.Store(false)

		later := w.saveWithin(20 * time.Second)
		for range 6 {
			time.Sleep(due)
			if found, partial := w.search(w.reader, word); !partial || !slices.Equal(found, []string{later}) {
				w.Fatalf("found %d posts (partial: %t) while the three are away", len(found), partial)
			}
		}
		lost[0].host.SetState(simnet.Awake)
		time.Sleep(2 * due)
		w.expect([]string{later, onlyTheirs})
	})
}

func TestThreeReplicasWithoutMostVotersLoseTheirLeases(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.start()
		// Everyone else reaches both sides, so the three keep their standing.
		few, rest := voters[:ring.Voters/2], voters[ring.Voters/2:]
		w.net.Cut(addresses(few...), addresses(rest...))
		time.Sleep(due)
		if slices.ContainsFunc(few, serves) {
			w.Fatal("a replica has a lease without most of its voters")
		}
	})
}

func TestSteadyReplicasConfirmTheirProposalsAtOnce(t *testing.T) {
	simulate(t, 14, func(w *world) {
		var stalled atomic.Bool
		w.corrupt(w.members, refusePolls(&stalled))
		w.start()
		replicas := w.replicas(wordShard())
		gone, rest := replicas[0], replicas[1:]
		stalled.Store(true)
		gone.host.Unplug()
		namesIt := func(d *device) bool {
			named, _ := d.Serving(wordShard().Position())
			return slices.Contains(named, gone.peer().ID)
		}
		for slices.ContainsFunc(rest, namesIt) {
			time.Sleep(50 * time.Millisecond)
		}
		if slices.ContainsFunc(rest, serves) {
			w.Fatal("a lease has outlasted the eviction, so nothing is proposed")
		}
		stalled.Store(false)
		time.Sleep(2 * time.Second)
		if waiting := slices.DeleteFunc(rest, serves); len(waiting) > 0 {
			w.Fatalf("%d replicas have no lease 2 s after all four answer again", len(waiting))
		}
	})
}

// The naps leave a set owed that has two honest replicas. A roll call ends nothing, since it never hears the three.
func TestARangeAmongThreeLiarsIsWholeAgainAfterNaps(t *testing.T) {
	simulate(t, 16, func(w *world) {
		near := w.from(wordShard().Position())
		w.corrupt(near[2:3], poisonRepair(forgeries()...))
		w.corrupt(near[4:5], endlessSummaries())
		w.corrupt(near[6:7], lieAboutSets()[1:])
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		sleepers := []*device{near[0], near[1], near[5]}
		for _, d := range sleepers {
			d.host.SetState(simnet.Asleep)
			time.Sleep(time.Minute)
		}
		for _, d := range sleepers {
			d.host.SetState(simnet.Awake)
			time.Sleep(3 * due)
		}
		w.expectWholePages(honestOf(near[:ring.Replicas]), len(saved))
	})
}

func TestARangeSavesOnTheVotesThatItsForgersCast(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.corrupt(voters[8:], lieAboutSets()[1:])
		w.corrupt(voters[2:5], poisonRepair(forgeries()[0]))
		w.start()
		w.publish(1)
		time.Sleep(due)
		setState(voters[5:8], simnet.Asleep)
		time.Sleep(due)
		w.saveWithin(2 * due)
	})
}

func TestStandInsKeepTheirVotesWhileARangeIsStuck(t *testing.T) {
	simulate(t, 16, func(w *world) {
		near := w.from(wordShard().Position())
		var firstMute, restMute atomic.Bool
		w.corrupt(near[:3], refusePolls(&firstMute))
		w.corrupt(near[3:7], refusePolls(&restMute))
		w.start()
		saved := w.publish(1)
		sleepers := near[7:ring.Voters]
		setState(sleepers, simnet.Asleep)
		time.Sleep(time.Minute)
		firstMute.Store(true)
		restMute.Store(true)
		time.Sleep(due)
		setState(sleepers, simnet.Awake)
		time.Sleep(3 * time.Minute)
		// The stand-ins' set now has five voters only with those two.
		firstMute.Store(false)
		time.Sleep(due)
		w.expectWholePages(near[:2], len(saved))
	})
}

func refusePolls(while *atomic.Bool) []trick {
	return shun(transport.ErrBusy, func(anyCall) bool { return while.Load() }, wire.PollMethod.Code)
}

func setState(devices []*device, state simnet.State) {
	for _, d := range devices {
		d.host.SetState(state)
	}
}

func (w *world) expectWholePages(replicas []*device, posts int) {
	w.Helper()
	for _, d := range replicas {
		reply := must(wire.ReadMethod.Call(w.ctx, w.reader.Client().Endpoint, d.peer(), largestRead(wordShard())))
		if page := &reply.Body; !reply.Serving || page.Partial || len(page.Records) != posts {
			w.Errorf("a replica has %d posts (serving: %t, partial: %t)", len(page.Records), reply.Serving, page.Partial)
		}
	}
}

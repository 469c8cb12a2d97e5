package hostile

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The new name ranks below a full page, so its own shard says nothing of the person.
func TestAHolderOfOneChildShowsNoOldNameOfAnother(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.SmallShards = false
		home := shard.Prefix("dan").Shard
		first := w.plantHandover(home, shard.Top(), 1) // all its people are renamed, so two are read next
		honest, other := w.plantHandover(home, posting.ID{}, 2), w.plantHandover(home, posting.FirstAt(1<<62), 2)
		var people []posting.Signer
		for i := 0; len(people) < 150; i++ {
			signer := posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))}
			if honest.Holds(posting.ID(signer.Key())) {
				people = append(people, signer)
			} else if first.Holds(posting.ID(signer.Key())) {
				w.plantIn(first, must(signer.Profile(2, "berta", "", "")))
			}
		}
		for i, person := range people[1:] {
			w.plantIn(honest, must(person.Profile(1, fmt.Sprintf("dan%03d", i), "", "")))
		}
		old := must(people[0].Profile(1, "dan0", "", ""))
		w.plantIn(honest, must(people[0].Profile(2, "danzzzzzzzz", "", "")))
		liar := w.replicas(other)[0]
		w.corrupt(w.holdersOf(other), []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			if c.request.Body.Shard == other {
				if time.Sleep(200 * time.Millisecond); c.self.ID == liar.peer().ID {
					reply.Body.Records = append(reply.Body.Records, old.Raw)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
			return reply, err
		})})
		w.start()
		time.Sleep(due)
		w.expectNoDan0()
	})
}

// The child's holders put off every move, so the new name stays at the parent, below a full page.
func TestAHolderOfAChildShowsNoOldNameThatItsParentHasYetToDrain(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.rules.SmallShards = false
		home := shard.Prefix("dan").Shard
		child := w.plantHandover(home, shard.Top(), 1)
		var old *posting.Record
		for i := range 150 {
			signer := posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))}
			if !child.Holds(posting.ID(signer.Key())) {
				w.plantIn(home, must(signer.Profile(1, fmt.Sprintf("dan%03d", i), "", "")))
			} else if old == nil {
				old = must(signer.Profile(1, "dan0", "", ""))
				w.plantIn(home, must(signer.Profile(2, "danzzzzzzzz", "", "")))
			}
		}
		putOff := func(drainCall) (none wire.Reply[wire.Moved], _ error) { return none, transport.ErrBusy }
		w.corrupt(w.holdersOf(child), []trick{on(wire.MoveMethod, putOff)})
		w.corrupt(w.holdersOf(child)[:1], listIn(child, old))
		w.corrupt(w.holdersOf(child)[1:], onPagesOf(child, func(*wire.Page) { time.Sleep(20 * time.Millisecond) }))
		w.start()
		time.Sleep(due)
		w.expectNoDan0()
	})
}

func (w *world) expectNoDan0() {
	answer := must(w.reader.People(w.ctx, api.Request{Query: "dan"}))
	isOld := func(p api.Profile) bool { return p.Username == "dan0" }
	if shown := slices.ContainsFunc(answer.Results, isOld); shown || answer.Partial || len(answer.Results) == 0 {
		w.Errorf("%d results (the old name: %t, partial: %t)", len(answer.Results), shown, answer.Partial)
	}
}

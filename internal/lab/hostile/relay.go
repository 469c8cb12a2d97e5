package hostile

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// placedBehaviours are for peers that a scenario puts in chosen places. The storm does not deal them out.
func placedBehaviours() []behaviour {
	short := func() []trick { return withholdPages(append(concealments(), lostHandovers(), lostResponders())...) }
	placed := append(behaviours(), behaviour{"invent", inventHandovers(inventions()...)}, behaviour{"echo", echoHandovers()}, behaviour{"shorten", short()})
	// Each lies in one role, since a reader can be deceived by any three relays, wherever they are.
	asRelay := func(t trick) bool { return t.code == wire.RelayMethod.Code }
	for i, b := range placed {
		placed[i] = behaviour{b.name + " replica", slices.DeleteFunc(b.tricks, asRelay)}
	}
	placed = append(placed, refusals()...)
	return append(placed, behaviour{"false relay", append(slices.DeleteFunc(short(), func(t trick) bool { return !asRelay(t) }), replayPages())})
}

func lostResponders() concealment {
	return concealment{"no responders", func(_ *wire.Read, page *wire.Page) { page.Responders = nil }}
}

// lostHandovers shows a shard as if it had handed nothing over, and an outline as if the term had no past.
func lostHandovers() concealment {
	return concealment{"no hand-overs", func(read *wire.Read, page *wire.Page) {
		page.Handovers, page.Since, page.Vacant = nil, read.High.Order(), 0
	}}
}

// replayPages has a relay pass off, half of the time, the first page that it had for a query as a new one.
func replayPages() trick {
	type query struct {
		home   shard.Shard
		filter shard.Filter
		brief  bool
	}
	first := newTable[query, wire.Reply[wire.Page]]()
	return on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		read := &c.request.Body
		key := query{read.Shard, read.Filter, read.Brief}
		if read.High != shard.Top() || read.Limit == 0 {
			return c.honest()
		}
		if old, ok := first.Get(key); ok && c.random()%2 == 0 {
			return copyOf(old), nil
		}
		reply, err := c.honest()
		if err == nil && reply.Serving {
			first.ContainsOrAdd(key, copyOf(reply))
		}
		return reply, err
	})
}

// copyOf keeps a page from the tricks that rewrite it, and drops its age.
func copyOf(reply wire.Reply[wire.Page]) wire.Reply[wire.Page] {
	page := &reply.Body
	page.AgeMS, page.Records, page.Refs, page.Marks = 0, slices.Clone(page.Records), slices.Clone(page.Refs), slices.Clone(page.Marks)
	return reply
}

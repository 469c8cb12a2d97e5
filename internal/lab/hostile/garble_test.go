package hostile

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The fuzzers start from made-up messages on a network at rest. These are a busy one's own, with one part spoilt.
func TestGarbledMessagesStopNoPeer(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		var garbled sync.Map
		garblers := []*device{members[0], members[3], members[len(members)/2], members[len(members)-1]}
		w.corrupt(garblers, garble(w, &garbled))
		w.start()
		deleted := w.saveWithin(time.Minute)
		throng(crowd, 3*time.Second, func(by *device) { w.pages(by, word, 2) })
		w.burst(crowd, 400, 3*time.Millisecond)
		must(w.writer.Delete(w.ctx, deleted, ""))
		must(w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: "ada"}))
		w.restart(members[1])
		w.check(members[2].Close())
		throng(crowd, 3*time.Second, func(by *device) {
			w.pages(by, word+" from:"+w.writer.author().String(), 2)
			must(by.People(w.ctx, api.Request{Query: "ad"}))
		})
		time.Sleep(time.Minute)

		id := w.saveWithin(time.Minute)
		time.Sleep(due)
		if found, partial := w.search(w.reader, word); !partial && !slices.Contains(found, id) {
			w.Error("a whole answer lacks the last post")
		}
		if _, ok := garbled.Load(opcode.Endorse); !ok {
			w.Error("the burst opened no lanes")
		}
	})
}

// garble spoils half of a peer's replies, and sends a spoilt copy of each honest request on to some peer.
func garble(w *world, garbled *sync.Map) (tricks []trick) {
	for _, code := range opcode.All() {
		method := transport.Method[any, any]{Code: code}
		tricks = append(tricks, on(method, func(c call[any, any]) (any, error) {
			garbled.Store(code, true)
			if to := oneOf(c.agent, w.members); !to.hostile {
				var request any = c.spoil(c.request)
				go func() { _, _ = ask(w.ctx, c.agent, method, to.peer(), request) }() // any answer will do
			}
			reply, err := c.honest()
			if err != nil || c.random()%2 == 0 {
				return reply, err
			}
			return c.spoil(reply), nil
		}))
	}
	return tricks
}

func (a *agent) spoil(message any) cbor.RawMessage {
	var tree any
	if err := cbor.Unmarshal(must(cbor.Marshal(message)), &tree); err != nil {
		panic(err)
	}
	return must(cbor.Marshal(a.spoilPart(tree)))
}

func (a *agent) spoilPart(part any) any {
	switch part := part.(type) {
	case map[any]any:
		keys := slices.Collect(maps.Keys(part))
		if len(keys) == 0 || a.random()%8 == 0 {
			part[a.random()%16] = oneOf(a, []any{true, 1, math.MaxUint8, []any{}, []any{nil}, map[any]any{}, a.noise(8)})
		} else {
			key := oneOf(a, keys)
			part[key] = a.spoilPart(part[key])
		}
		return part
	case []any:
		if len(part) == 0 || a.random()%4 == 0 {
			return resize(a, part)
		}
		at := a.random() % uint64(len(part))
		part[at] = a.spoilPart(part[at])
		return part
	case []byte:
		if len(part) == 0 || a.random()%2 == 0 {
			return resize(a, part)
		}
		part = bytes.Clone(part)
		part[a.random()%uint64(len(part))] = oneOf(a, []byte{0, 1, 0x7f, 0xff, byte(a.random())})
		return part
	case uint64:
		edge := uint64(1) << oneOf(a, []int{3, 7, 8, 15, 16, 31, 32, 63})
		return oneOf(a, []any{nil, part + 1, part - 1, edge, edge - 1, uint64(math.MaxUint64), -1, math.MinInt64})
	case bool:
		return !part
	}
	return nil
}

func resize[T any](a *agent, list []T) []T {
	var zero T
	cut := int(a.random() % uint64(len(list)+1))
	padded := append(slices.Clone(list), zero)
	return oneOf(a, [][]T{nil, list[:cut], list[cut:], padded, slices.Repeat(list, 2), slices.Repeat(list, 20)})
}

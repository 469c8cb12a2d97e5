package hostile

import (
	"context"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// startShielded starts a network in which the reader's contacts keep it to some relays of the word.
func (w *world) startShielded() {
	advice := wire.Advice{Shielded: true}
	for _, d := range w.from(wordShard().Position())[relayNetwork/2:][:hot.RelaysAdvised] {
		advice.Relays = append(advice.Relays, d.peer())
	}
	w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		reply, err := c.honest()
		if c.from.ID == w.reader.peer().ID && c.request.Pos == wordShard().Position() {
			reply.Note = wire.EncodeNote(advice)
		}
		return reply, err
	})})
	w.start()
}

// followUntil has the reader follow the word until an event is the one awaited.
func (w *world) followUntil(isAwaited func(api.Event) bool) {
	const patience = 2 * time.Minute
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	for event := range w.reader.Watch(ctx, api.Request{Query: word}) {
		if isAwaited(event) {
			return
		}
	}
	w.Errorf("it has not come in %v", patience)
}

func TestAStreamWithRelaysGetsOverAGapOnAThinLink(t *testing.T) {
	const posts = 60
	simulate(t, relayNetwork, func(w *world) {
		w.startShielded()
		w.reader.host.SetLink(simnet.Link{
			Delay: 50 * time.Millisecond, UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3,
		})
		owed := map[string]time.Time{}
		openGap := sync.OnceFunc(func() {
			for i := range posts {
				draft := api.Draft{Text: word + " " + strings.Repeat("𝄞", 480)}
				id := must(w.members[i%len(w.members)].Publish(w.ctx, draft)).ID
				owed[id] = must(posting.ParseID(id)).Time()
			}
			time.Sleep(due)
		})
		w.followUntil(func(e api.Event) bool {
			if e.Kind == api.EventCurrent {
				openGap()
			}
			maps.DeleteFunc(owed, func(id string, at time.Time) bool { return id == e.Post.ID || at.Before(e.Until) })
			return e.Kind == api.EventCurrent && len(owed) == 0
		})
	})
}

func TestAStreamWithRelaysHearsOfADeleteBelowWhatTheyHold(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.startShielded()
		oldest := w.publish(1)[0]
		time.Sleep(due)
		bury := sync.OnceFunc(func() { w.burst(w.members, 3*api.MaxLimit/2, 50*time.Millisecond) })
		remove := sync.OnceFunc(func() { must(w.writer.Delete(w.ctx, oldest, "")) })
		w.followUntil(func(e api.Event) bool {
			if bury(); e.Kind == api.EventSkipped {
				remove()
			}
			return e.Kind == api.EventDeleted && e.ID == oldest
		})
	})
}

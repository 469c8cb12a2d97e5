package hostile

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// onLogs rewrites the changes that the peer lists, as a holder and as a relay. It sends no tips.
func onLogs(rewrite func(*wire.Watching)) []trick {
	serve := func(call[wire.Watch, wire.Watching]) (wire.Watching, error) {
		reply := wire.Watching{State: wire.WatchKept}
		rewrite(&reply)
		return reply, nil
	}
	return []trick{on(wire.WatchMethod, serve), on(wire.ChangesMethod, serve)}
}

// follow opens the reader's live search, and returns a check of the posts that it shows.
func (w *world) follow() (expect func(ids ...string)) {
	var mu sync.Mutex
	var shown []string
	w.misbehaving.Go(func() {
		for event := range w.reader.Watch(w.ctx, api.Request{Query: word}) {
			mu.Lock()
			shown = slices.DeleteFunc(shown, func(id string) bool { return id == event.ID })
			if event.Kind == api.EventPost {
				shown = append(shown, event.Post.ID)
			}
			mu.Unlock()
		}
	})
	return func(ids ...string) {
		w.Helper()
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(slices.Sorted(slices.Values(shown)), slices.Sorted(slices.Values(ids))) {
			w.Errorf("the stream shows %d posts, and not the %d that it should", len(shown), len(ids))
		}
	}
}

func TestLogsThatLieNeitherBringBackAPostNorTakeOneAway(t *testing.T) {
	simulate(t, 8, func(w *world) {
		var lie atomic.Pointer[wire.Watching]
		lie.Store(&wire.Watching{State: wire.WatchKept})
		w.corrupt(w.replicas(wordShard())[:3], onLogs(func(reply *wire.Watching) { *reply = *lie.Load() }))
		w.start()
		ids := w.publish(2)
		kept, deleted := ids[0], must(posting.ParseID(ids[1]))
		must(w.writer.Delete(w.ctx, ids[1], ""))
		time.Sleep(due)
		expect := w.follow()
		lie.Store(&wire.Watching{State: wire.WatchKept, IDs: []posting.ID{deleted}})
		time.Sleep(time.Minute)
		expect(kept)

		for _, e := range w.entries(honestOf(w.replicas(wordShard()))[0], wordShard()) {
			if e.Record.Kind == posting.Post { // a valid record with that ID, in the place of its tombstone
				lie.Store(&wire.Watching{State: wire.WatchKept, Tombstones: [][]byte{e.Record.Raw}})
			}
		}
		time.Sleep(time.Minute)
		expect(kept)
	})
}

func TestThreeHoldersHideNoChangeFromACrowd(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:3], onLogs(func(*wire.Watching) {}))
		w.startShielded()
		expect := w.follow()
		time.Sleep(due)
		ids := w.publish(1)
		for i := range 3 * api.MaxLimit {
			ids = append(ids, must(w.members[i%len(w.members)].Publish(w.ctx, api.Draft{Text: word})).ID)
			time.Sleep(time.Second / 4)
		}
		date := must(posting.ParseID(ids[0])).Time()
		late := must(w.writer.Publish(w.ctx, api.Draft{Text: word + " late", Time: date}))
		must(w.writer.Delete(w.ctx, ids[0], ""))
		time.Sleep(2 * due)
		expect(append(ids[1:], late.ID)...)
	})
}

package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// keepDeletesFromTerms lets tombstones reach only their authors' shards, until it is told to end.
func (w *world) keepDeletesFromTerms() (end func()) {
	var ended atomic.Bool
	w.interceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if write, is := request.(wire.Request[wire.Write]); is && !ended.Load() {
			record := must(posting.Parse(write.Body.Record))
			if record.Kind == posting.Tombstone && write.Body.Shard != shard.Author(record.Author, shard.Posts) {
				return nil, transport.ErrBusy
			}
		}
		return next()
	})
	return func() { ended.Store(true) }
}

func TestAReceiptSaysDeletedOnlyOnceTheDeleteIsSaved(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		letThrough := w.keepDeletesFromTerms()
		phone := w.phone()
		laptop := w.laptopOf(phone)
		asks := map[string]func() api.Receipt{}
		deleted := func(by *peer, draft api.Draft) api.Receipt {
			post := w.save(phone, draft)
			if state := must(by.Delete(w.ctx, post.ID, "")); state != api.Pending {
				t.Fatalf("the delete of %q is %s", draft.Text, state)
			}
			return post
		}
		for name, by := range map[string]*peer{"the same device": phone, "another device": laptop} {
			post := deleted(by, api.Draft{Text: "storm"})
			asks["a receipt after a delete on "+name] = func() api.Receipt { return must(phone.Receipt(w.ctx, post.ID)) }
		}
		for name, draft := range map[string]api.Draft{"time": {Text: "storm", Time: time.Unix(1000, 0)}, "request id": {Text: "storm", RequestID: "one"}} {
			deleted(laptop, draft)
			asks["a repeat with the same "+name] = func() api.Receipt { return must(phone.Publish(w.ctx, draft)) }
		}
		expect := func(want api.State) {
			for name, ask := range asks {
				if state := ask().State; state != want {
					t.Errorf("%s says %s, not %s", name, state, want)
				}
			}
		}
		expect(api.Pending)
		if shown := len(w.findAll(w.peers[0], "storm", 10)); shown != len(asks) {
			t.Fatalf("%d posts show while their deletes are held up", shown)
		}

		letThrough()
		w.drain(laptop)
		w.drain(phone)
		expect(api.Deleted)
		w.expectShown("storm")
	})
}

func TestARecoveredReceiptSaysDeletedOnlyOnceTheDeleteIsSaved(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		letThrough := w.keepDeletesFromTerms()
		phone, draft := w.phone(), api.Draft{Text: "storm", RequestID: "one"}
		laptop := w.laptopOf(phone)
		must(laptop.Delete(w.ctx, w.save(phone, draft).ID, ""))
		must(0, phone.RemoveIdentity(w.ctx, api.DefaultIdentity))
		must(phone.CreateIdentity(w.ctx, api.DefaultIdentity, must(laptop.Secret(w.ctx, ""))))
		if state := must(phone.Publish(w.ctx, draft)).State; state != api.Pending {
			t.Errorf("the repeat says %s while the post shows", state)
		}
		letThrough()
		w.drain(phone)
		if state := must(phone.Publish(w.ctx, draft)).State; state != api.Deleted {
			t.Errorf("the repeat says %s after the delete", state)
		}
	})
}

func TestAPostThatWasCancelledHereAndSavedElsewhereIsNotCalledDeleted(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		looked, repeated := api.Draft{Text: "old", Time: time.Unix(1000, 0), Import: "old"}, api.Draft{Text: "old", Time: time.Unix(2000, 0), Import: "old"}
		offline(phone, true)
		for _, draft := range []api.Draft{looked, repeated} {
			must(phone.Cancel(w.ctx, w.pend(phone, draft).ID))
		}
		offline(phone, false)
		post := w.save(laptop, looked)
		w.save(laptop, repeated)
		for _, receipt := range []api.Receipt{must(phone.Receipt(w.ctx, post.ID)), must(phone.Publish(w.ctx, repeated))} {
			if receipt.State == api.Deleted {
				t.Errorf("the post of %v is called deleted", receipt.Time)
			}
		}
		w.purge(phone, api.Purge{Import: "old"})
		time.Sleep(due)
		w.expectShown("old")
	})
}

func TestAnotherPostsDeleteDoesNotMakeALivePostsRepeatSayDeleted(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		dated := api.Draft{Text: "one", Time: time.Unix(1000, 0), UnlessDeleted: true}
		requested := api.Draft{Text: "two", Time: dated.Time, UnlessDeleted: true, RequestID: "two"}
		w.save(phone, dated)
		w.save(phone, requested)
		must(phone.Delete(w.ctx, w.save(phone, api.Draft{Text: "three", Time: dated.Time}).ID, ""))
		time.Sleep(due)
		for name, receipt := range map[string]api.Receipt{
			"the same post":           must(phone.Publish(w.ctx, dated)),
			"the same request":        must(phone.Publish(w.ctx, requested)),
			"the same post elsewhere": must(laptop.Publish(w.ctx, dated)),
		} {
			if receipt.State != api.Saved {
				t.Errorf("%s is %s", name, receipt.State)
			}
		}
	})
}

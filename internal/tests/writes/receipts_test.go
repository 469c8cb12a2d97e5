package writes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// keepDeletesFromTerms lets tombstones reach only their authors' shards, until it is told to end.
func keepDeletesFromTerms(w *World) (end func()) {
	var ended atomic.Bool
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if write, is := request.(wire.Request[wire.Write]); is && !ended.Load() {
			record := Must(posting.Parse(write.Body.Record))
			if record.Kind == posting.Tombstone && write.Body.Shard != shard.Author(record.Author, shard.Posts) {
				return nil, transport.ErrBusy
			}
		}
		return next()
	})
	return func() { ended.Store(true) }
}

func TestAReceiptSaysDeletedOnlyOnceTheDeleteIsSaved(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		letThrough := keepDeletesFromTerms(w)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		asks := map[string]func() api.Receipt{}
		deleted := func(by *Peer, draft api.Draft) api.Receipt {
			post := w.Save(phone, draft)
			if state := Must(by.Delete(w.Ctx, post.ID, "")); state != api.Pending {
				t.Fatalf("the delete of %q is %s", draft.Text, state)
			}
			return post
		}
		for name, by := range map[string]*Peer{"the same device": phone, "another device": laptop} {
			post := deleted(by, api.Draft{Text: "storm"})
			asks["a receipt after a delete on "+name] = func() api.Receipt { return Must(phone.Receipt(w.Ctx, post.ID)) }
		}
		for name, draft := range map[string]api.Draft{"time": {Text: "storm", Time: time.Unix(1000, 0)}, "request id": {Text: "storm", RequestID: "one"}} {
			deleted(laptop, draft)
			asks["a repeat with the same "+name] = func() api.Receipt { return Must(phone.Publish(w.Ctx, draft)) }
		}
		expect := func(want api.State) {
			for name, ask := range asks {
				if state := ask().State; state != want {
					t.Errorf("%s says %s, not %s", name, state, want)
				}
			}
		}
		expect(api.Pending)
		if shown := len(w.FindAll(w.Peers[0], "storm", 10)); shown != len(asks) {
			t.Fatalf("%d posts show while their deletes are held up", shown)
		}

		letThrough()
		w.Drain(laptop)
		w.Drain(phone)
		expect(api.Deleted)
		w.ExpectShown("storm")
	})
}

func TestARecoveredReceiptSaysDeletedOnlyOnceTheDeleteIsSaved(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		letThrough := keepDeletesFromTerms(w)
		phone, draft := w.Phone(), api.Draft{Text: "storm", RequestID: "one"}
		laptop := w.LaptopOf(phone)
		Must(laptop.Delete(w.Ctx, w.Save(phone, draft).ID, ""))
		Must(0, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(laptop.Secret(w.Ctx, ""))))
		if state := Must(phone.Publish(w.Ctx, draft)).State; state != api.Pending {
			t.Errorf("the repeat says %s while the post shows", state)
		}
		letThrough()
		w.Drain(phone)
		if state := Must(phone.Publish(w.Ctx, draft)).State; state != api.Deleted {
			t.Errorf("the repeat says %s after the delete", state)
		}
	})
}

func TestAPostThatWasCancelledHereAndSavedElsewhereIsNotCalledDeleted(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		looked, repeated := api.Draft{Text: "old", Time: time.Unix(1000, 0), Import: "old"}, api.Draft{Text: "old", Time: time.Unix(2000, 0), Import: "old"}
		Offline(phone, true)
		for _, draft := range []api.Draft{looked, repeated} {
			Must(phone.Cancel(w.Ctx, w.Pend(phone, draft).ID))
		}
		Offline(phone, false)
		post := w.Save(laptop, looked)
		w.Save(laptop, repeated)
		for _, receipt := range []api.Receipt{Must(phone.Receipt(w.Ctx, post.ID)), Must(phone.Publish(w.Ctx, repeated))} {
			if receipt.State == api.Deleted {
				t.Errorf("the post of %v is called deleted", receipt.Time)
			}
		}
		w.Purge(phone, api.Purge{Import: "old"})
		time.Sleep(Due)
		w.ExpectShown("old")
	})
}

func TestAnotherPostsDeleteDoesNotMakeALivePostsRepeatSayDeleted(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		dated := api.Draft{Text: "one", Time: time.Unix(1000, 0), UnlessDeleted: true}
		requested := api.Draft{Text: "two", Time: dated.Time, UnlessDeleted: true, RequestID: "two"}
		w.Save(phone, dated)
		w.Save(phone, requested)
		Must(phone.Delete(w.Ctx, w.Save(phone, api.Draft{Text: "three", Time: dated.Time}).ID, ""))
		time.Sleep(Due)
		for name, receipt := range map[string]api.Receipt{
			"the same post":           Must(phone.Publish(w.Ctx, dated)),
			"the same request":        Must(phone.Publish(w.Ctx, requested)),
			"the same post elsewhere": Must(laptop.Publish(w.Ctx, dated)),
		} {
			if receipt.State != api.Saved {
				t.Errorf("%s is %s", name, receipt.State)
			}
		}
	})
}

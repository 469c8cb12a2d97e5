package writes_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// The phone loses its link at every stage of a write.
func TestARepeatedCancelPublishesNothing(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		var saved []api.Receipt
		partlySent := 0
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			time.AfterFunc(delay, func() { Offline(phone, true) })
			post := Must(phone.Publish(w.Ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			if post.State == api.Saved {
				saved = append(saved, post)
			} else if Must(phone.Cancel(w.Ctx, post.ID)) == api.Pending {
				partlySent++
				w.Restart(phone)
				if state, err := phone.Cancel(w.Ctx, post.ID); state != api.Pending {
					t.Fatalf("the repeat is %q: %v", state, err)
				}
			}
			Offline(phone, false)
			w.Drain(phone)
			time.Sleep(Due)
		}
		if partlySent == 0 {
			t.Fatal("no cancel met a post that had partly gone out")
		}
		w.ExpectShown("regret", saved...)
	})
}

func TestARepeatedCancelOfADeleteLeavesItsPost(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		wanted, unwanted := w.Pend(phone, api.Draft{Text: "storm"}), w.Pend(phone, api.Draft{Text: "storm"})
		for _, post := range []api.Receipt{wanted, unwanted} {
			Must(phone.Delete(w.Ctx, post.ID, ""))
			Must(phone.Cancel(w.Ctx, post.ID))
			if _, err := phone.Cancel(w.Ctx, post.ID); !errors.Is(err, api.ErrConflict) {
				t.Fatalf("the repeat: %v", err)
			}
		}
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[1].ID))
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectShown("storm", wanted)
	})
}

func TestAReceiptLearnsOfADeleteOnAnotherDevice(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		looked, dated, requested := api.Draft{Text: "looked"}, api.Draft{Text: "dated", Time: time.Unix(1000, 0)}, api.Draft{Text: "requested", RequestID: "one"}
		var ids []string
		for _, draft := range []api.Draft{looked, dated, requested, {Text: "forgotten", Import: "old"}} {
			ids = append(ids, w.Save(phone, draft).ID)
			Must(laptop.Delete(w.Ctx, ids[len(ids)-1], ""))
		}
		Offline(phone, true)
		if _, err := phone.Publish(w.Ctx, dated); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("the same post again, offline: %v", err)
		}
		Offline(phone, false)
		time.Sleep(Due)
		for i, receipt := range []api.Receipt{Must(phone.Receipt(w.Ctx, ids[0])), Must(phone.Publish(w.Ctx, dated)), Must(phone.Publish(w.Ctx, requested))} {
			if receipt.State != api.Deleted {
				t.Errorf("receipt %d says %s", i, receipt.State)
			}
		}
		w.Purge(phone, api.Purge{All: true})
		if imports := Must(phone.Imports(w.Ctx)); len(imports) > 0 {
			t.Errorf("after a purge the imports are %+v", imports)
		}
	})
}

func TestARequestIDStandsForOnePostInEveryCase(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "storm", Time: time.Unix(1000, 0)}
		first := w.Save(phone, draft)
		draft.RequestID = "one"
		Must(phone.Publish(w.Ctx, draft))
		Must(App(phone).Publish(w.Ctx, draft))
		for _, other := range []api.Draft{{Text: "calm", RequestID: "one"}, {Text: "storm", Time: time.Unix(2000, 0), RequestID: "one"}} {
			for _, author := range []api.Peer{phone, App(phone)} {
				if _, err := author.Publish(w.Ctx, other); !errors.Is(err, api.ErrConflict) {
					t.Errorf("the id with %+v: %v", other, err)
				}
			}
		}
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "calm", RequestID: "one\x00"}); err != nil {
			t.Errorf("another id: %v", err)
		}
		secret := Must(phone.Secret(w.Ctx, ""))
		w.Drain(phone)
		Must(0, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, secret))
		if again, err := phone.Publish(w.Ctx, draft); again.ID != first.ID || again.State != api.Saved || len(again.Shards) != 1 {
			t.Errorf("a repeat after the identity's return gave %+v: %v", again, err)
		}
	})
}

type countingReader struct {
	io.Reader
	reads atomic.Int64
}

func (c *countingReader) Read(p []byte) (int, error) {
	c.reads.Add(1)
	return c.Reader.Read(p)
}

func TestTheDefaultIdentityIsMadeOnceAndOnlyWhenNeeded(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var random countingReader
		w.Tune = func(cfg *node.Config) { random.Reader, cfg.Rand, cfg.ClientOnly = cfg.Rand, &random, true }
		phone := w.Add()
		w.Eventually("the phone is ready", func() bool { return Must(phone.Status(w.Ctx)).Ready })
		Must(phone.Search(w.Ctx, api.Request{Query: "from:me"}))
		over, cancel := context.WithCancel(w.Ctx)
		cancel()
		if _, err := phone.Publish(over, api.Draft{Text: "never"}); err == nil || len(Must(phone.Identities(w.Ctx))) > 0 {
			t.Fatalf("a search, or a request that was over, made an identity: %v", err)
		}

		before := random.reads.Load()
		Must(phone.CreateIdentity(w.Ctx, "other", ""))
		forOne := random.reads.Load() - before
		phone.Disk.SetSyncDelay(10 * time.Millisecond)
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() { Must(phone.Secret(w.Ctx, "")) })
		}
		requests.Wait()
		if reads := random.reads.Load() - before - forOne; reads != forOne {
			t.Fatalf("20 requests read randomness %d times, and one key takes %d", reads, forOne)
		}
	})
}

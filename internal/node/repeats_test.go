package node_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// The phone loses its link at every stage of a write.
func TestARepeatedCancelPublishesNothing(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		phone := w.phone()
		var saved []api.Receipt
		partlySent := 0
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			time.AfterFunc(delay, func() { offline(phone, true) })
			post := must(phone.Publish(w.ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			if post.State == api.Saved {
				saved = append(saved, post)
			} else if must(phone.Cancel(w.ctx, post.ID)) == api.Pending {
				partlySent++
				w.restart(phone)
				if state, err := phone.Cancel(w.ctx, post.ID); state != api.Pending {
					t.Fatalf("the repeat is %q: %v", state, err)
				}
			}
			offline(phone, false)
			w.drain(phone)
			time.Sleep(due)
		}
		if partlySent == 0 {
			t.Fatal("no cancel met a post that had partly gone out")
		}
		w.expectShown("regret", saved...)
	})
}

func TestARepeatedCancelOfADeleteLeavesItsPost(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		wanted, unwanted := w.pend(phone, api.Draft{Text: "storm"}), w.pend(phone, api.Draft{Text: "storm"})
		for _, post := range []api.Receipt{wanted, unwanted} {
			must(phone.Delete(w.ctx, post.ID, ""))
			must(phone.Cancel(w.ctx, post.ID))
			if _, err := phone.Cancel(w.ctx, post.ID); !errors.Is(err, api.ErrConflict) {
				t.Fatalf("the repeat: %v", err)
			}
		}
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[1].ID))
		offline(phone, false)
		w.drain(phone)
		w.expectShown("storm", wanted)
	})
}

func TestAReceiptLearnsOfADeleteOnAnotherDevice(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		looked, dated, requested := api.Draft{Text: "looked"}, api.Draft{Text: "dated", Time: time.Unix(1000, 0)}, api.Draft{Text: "requested", RequestID: "one"}
		var ids []string
		for _, draft := range []api.Draft{looked, dated, requested, {Text: "forgotten", Import: "old"}} {
			ids = append(ids, w.save(phone, draft).ID)
			must(laptop.Delete(w.ctx, ids[len(ids)-1], ""))
		}
		offline(phone, true)
		if _, err := phone.Publish(w.ctx, dated); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("the same post again, offline: %v", err)
		}
		offline(phone, false)
		time.Sleep(due)
		for i, receipt := range []api.Receipt{must(phone.Receipt(w.ctx, ids[0])), must(phone.Publish(w.ctx, dated)), must(phone.Publish(w.ctx, requested))} {
			if receipt.State != api.Deleted {
				t.Errorf("receipt %d says %s", i, receipt.State)
			}
		}
		w.purge(phone, api.Purge{All: true})
		if imports := must(phone.Imports(w.ctx)); len(imports) > 0 {
			t.Errorf("after a purge the imports are %+v", imports)
		}
	})
}

func TestARequestIDStandsForOnePostInEveryCase(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone, draft := w.phone(), api.Draft{Text: "storm", Time: time.Unix(1000, 0)}
		first := w.save(phone, draft)
		draft.RequestID = "one"
		must(phone.Publish(w.ctx, draft))
		must(app(phone).Publish(w.ctx, draft))
		for _, other := range []api.Draft{{Text: "calm", RequestID: "one"}, {Text: "storm", Time: time.Unix(2000, 0), RequestID: "one"}} {
			for _, author := range []api.Peer{phone, app(phone)} {
				if _, err := author.Publish(w.ctx, other); !errors.Is(err, api.ErrConflict) {
					t.Errorf("the id with %+v: %v", other, err)
				}
			}
		}
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "calm", RequestID: "one\x00"}); err != nil {
			t.Errorf("another id: %v", err)
		}
		secret := must(phone.Secret(w.ctx, ""))
		w.drain(phone)
		must(0, phone.RemoveIdentity(w.ctx, api.DefaultIdentity))
		must(phone.CreateIdentity(w.ctx, api.DefaultIdentity, secret))
		if again, err := phone.Publish(w.ctx, draft); again.ID != first.ID || again.State != api.Saved || len(again.Shards) != 1 {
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
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		var random countingReader
		w.tune = func(cfg *node.Config) { random.Reader, cfg.Rand, cfg.ClientOnly = cfg.Rand, &random, true }
		phone := w.add()
		w.eventually("the phone is ready", func() bool { return must(phone.Status(w.ctx)).Ready })
		must(phone.Search(w.ctx, api.Request{Query: "from:me"}))
		over, cancel := context.WithCancel(w.ctx)
		cancel()
		if _, err := phone.Publish(over, api.Draft{Text: "never"}); err == nil || len(must(phone.Identities(w.ctx))) > 0 {
			t.Fatalf("a search, or a request that was over, made an identity: %v", err)
		}

		before := random.reads.Load()
		must(phone.CreateIdentity(w.ctx, "other", ""))
		forOne := random.reads.Load() - before
		phone.disk.SetSyncDelay(10 * time.Millisecond)
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() { must(phone.Secret(w.ctx, "")) })
		}
		requests.Wait()
		if reads := random.reads.Load() - before - forOne; reads != forOne {
			t.Fatalf("20 requests read randomness %d times, and one key takes %d", reads, forOne)
		}
	})
}

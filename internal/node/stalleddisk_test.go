package node_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAFrozenDiskIsNamedAndRefusesNewPosts(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		writer := w.peers[1]
		saysSo := func() bool {
			return slices.ContainsFunc(must(writer.Status(w.ctx)).Problems, func(p api.Problem) bool { return p.Code == "disk_stalled" })
		}
		before := w.save(writer, api.Draft{Text: "storm before"})
		writer.disk.SetSyncDelay(2 * time.Minute)
		var first api.Receipt
		var publishing sync.WaitGroup
		publishing.Go(func() { first = must(writer.Publish(w.ctx, api.Draft{Text: "storm first"})) })
		time.Sleep(15 * time.Second)
		writer.disk.SetSyncDelay(0)
		if !saysSo() {
			t.Errorf("the problems are %+v", must(writer.Status(w.ctx)).Problems)
		}
		began := time.Now()
		if _, err := writer.Publish(w.ctx, api.Draft{Text: "storm refused"}); !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 2*time.Second {
			t.Errorf("a post took %v: %v", time.Since(began), err)
		}

		publishing.Wait()
		w.drain(writer)
		w.settle()
		after := w.save(writer, api.Draft{Text: "storm after"})
		time.Sleep(due)
		if w.expectShown("storm", before, first, after); saysSo() {
			t.Error("the problem has outlasted its cause")
		}
	})
}

func TestASlowDiskDoesNotDelayTheReplyToAPublish(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		writer := w.phone()
		w.save(writer, api.Draft{Text: "storm"})
		writer.disk.SetSyncDelay(time.Second)
		offline(writer, true)
		began := time.Now()
		must(writer.Publish(w.ctx, api.Draft{Text: "storm again"}))
		if took := time.Since(began); took > 2500*time.Millisecond {
			t.Errorf("the reply took %v", took)
		}
	})
}

func TestAFrozenDiskRefusesWhatWouldWaitBehindAnEarlierWrite(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		post := w.save(phone, api.Draft{Text: "storm"})
		must(w.laptopOf(phone).Delete(w.ctx, post.ID, ""))
		time.Sleep(due)
		rename := func() error {
			_, err := phone.ChangeProfile(w.ctx, api.ProfileChange{Username: new("ana")})
			return err
		}
		phone.disk.SetSyncDelay(2 * time.Minute)
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { must(0, rename()) })
		time.Sleep(15 * time.Second)
		phone.disk.SetSyncDelay(0)
		for name, request := range map[string]func() error{
			"a second profile": rename,
			"an app's first write": func() error {
				_, err := app(phone).Publish(w.ctx, api.Draft{Text: "storm"})
				return err
			},
			"a receipt that has changed": func() error {
				_, err := phone.Receipt(w.ctx, post.ID)
				return err
			},
		} {
			requests.Go(func() {
				began := time.Now()
				if err := request(); !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 2*time.Second {
					t.Errorf("%s took %v: %v", name, time.Since(began), err)
				}
			})
		}
	})
}

func TestAFrozenDiskRefusesEveryRequestThatWrites(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		post := w.save(phone, api.Draft{Text: "storm", Import: "old"})
		spare := must(phone.CreateIdentity(w.ctx, "spare", ""))
		offline(phone, true)
		unsent := w.pend(phone, api.Draft{Text: "storm unsent"})
		phone.disk.SetSyncDelay(2 * time.Minute)
		var requests sync.WaitGroup
		requests.Go(func() { must(phone.CreateIdentity(w.ctx, "first", "")) })
		time.Sleep(15 * time.Second)
		phone.disk.SetSyncDelay(0)
		if must(phone.Status(w.ctx)).Ready {
			t.Error("the peer says that it is ready to publish")
		}
		for name, request := range map[string]func() error{
			"a purge":                func() error { return errorOf(phone.DeletePosts(w.ctx, api.Purge{All: true})) },
			"a take-back":            func() error { return errorOf(phone.DeletePosts(w.ctx, api.Purge{Import: "old"})) },
			"a post of an import":    func() error { return errorOf(phone.Publish(w.ctx, api.Draft{Text: "storm", Import: "new"})) },
			"a delete":               func() error { return errorOf(phone.Delete(w.ctx, post.ID, "")) },
			"a pending one's delete": func() error { return errorOf(phone.Delete(w.ctx, unsent.ID, "")) },
			"a cancel":               func() error { return errorOf(phone.Cancel(w.ctx, unsent.ID)) },
			"a profile":              func() error { return errorOf(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "ana"})) },
			"a profile's removal":    func() error { return errorOf(phone.RemoveProfile(w.ctx, "")) },
			"a new identity":         func() error { return errorOf(phone.CreateIdentity(w.ctx, "second", "")) },
			"an export":              func() error { return errorOf(phone.Secret(w.ctx, "")) },
			"an identity's removal":  func() error { return phone.RemoveIdentity(w.ctx, spare.Name) },
			"a mute":                 func() error { return phone.SetMuted(w.ctx, spare.Key, true) },
		} {
			requests.Go(func() {
				began := time.Now()
				if err := request(); !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 2*time.Second {
					t.Errorf("%s took %v: %v", name, time.Since(began), err)
				}
			})
		}
		requests.Wait()
		w.expectListed(phone, "post storm unsent")
	})
}

func errorOf[T any](_ T, err error) error { return err }

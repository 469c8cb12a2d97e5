package disks_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAFrozenDiskIsNamedAndRefusesNewPosts(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		writer := w.Peers[1]
		saysSo := func() bool {
			return slices.ContainsFunc(Must(writer.Status(w.Ctx)).Problems, func(p api.Problem) bool { return p.Code == "disk_stalled" })
		}
		before := w.Save(writer, api.Draft{Text: "storm before"})
		writer.Disk.SetSyncDelay(2 * time.Minute)
		draft := api.Draft{Text: "storm first", RequestID: "first"}
		var publishing sync.WaitGroup
		publishing.Go(func() { wantNoRefusal(t, errorOf(writer.Publish(w.Ctx, draft))) })
		time.Sleep(15 * time.Second)
		writer.Disk.SetSyncDelay(0)
		if !saysSo() {
			t.Errorf("the problems are %+v", Must(writer.Status(w.Ctx)).Problems)
		}
		began := time.Now()
		if _, err := writer.Publish(w.Ctx, api.Draft{Text: "storm refused"}); !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 2*time.Second {
			t.Errorf("a post took %v: %v", time.Since(began), err)
		}

		publishing.Wait()
		w.Settle()
		w.Drain(writer)
		first := Must(writer.Publish(w.Ctx, draft))
		if first.State != api.Saved || first.Time.After(began) {
			t.Errorf("a repeat of the first request gets %+v", first)
		}
		after := w.Save(writer, api.Draft{Text: "storm after"})
		time.Sleep(Due)
		if w.ExpectShown("storm", before, first, after); saysSo() {
			t.Error("the problem has outlasted its cause")
		}
	})
}

func TestASlowDiskDoesNotDelayTheReplyToAPublish(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		writer := w.Phone()
		w.Save(writer, api.Draft{Text: "storm"})
		writer.Disk.SetSyncDelay(time.Second)
		Offline(writer, true)
		began := time.Now()
		Must(writer.Publish(w.Ctx, api.Draft{Text: "storm again"}))
		if took := time.Since(began); took > 2500*time.Millisecond {
			t.Errorf("the reply took %v", took)
		}
	})
}

func TestAFrozenDiskRefusesWhatWouldWaitBehindAnEarlierWrite(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "storm"})
		Must(w.LaptopOf(phone).Delete(w.Ctx, post.ID, ""))
		time.Sleep(Due)
		rename := func() error {
			_, err := phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("ana")})
			return err
		}
		phone.Disk.SetSyncDelay(2 * time.Minute)
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { wantNoRefusal(t, rename()) })
		time.Sleep(15 * time.Second)
		phone.Disk.SetSyncDelay(0)
		for name, request := range map[string]func() error{
			"a second profile": rename,
			"an app's first write": func() error {
				_, err := App(phone).Publish(w.Ctx, api.Draft{Text: "storm"})
				return err
			},
			"a receipt that has changed": func() error {
				_, err := phone.Receipt(w.Ctx, post.ID)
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
		time.Sleep(2 * time.Minute)
		w.Drain(phone)
		w.ExpectProfile(Must(phone.Identities(w.Ctx))[0].Key, "ana///")
	})
}

func TestAFrozenDiskRefusesEveryRequestThatWrites(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "storm", Import: "old"})
		spare := Must(phone.CreateIdentity(w.Ctx, "spare", ""))
		Offline(phone, true)
		unsent := w.Pend(phone, api.Draft{Text: "storm unsent"})
		phone.Disk.SetSyncDelay(2 * time.Minute)
		var requests sync.WaitGroup
		requests.Go(func() { wantNoRefusal(t, errorOf(phone.CreateIdentity(w.Ctx, "first", ""))) })
		time.Sleep(15 * time.Second)
		phone.Disk.SetSyncDelay(0)
		if Must(phone.Status(w.Ctx)).Ready {
			t.Error("the peer says that it is ready to publish")
		}
		for name, request := range map[string]func() error{
			"a purge":                func() error { return errorOf(phone.DeletePosts(w.Ctx, api.Purge{All: true})) },
			"a take-back":            func() error { return errorOf(phone.DeletePosts(w.Ctx, api.Purge{Import: "old"})) },
			"a post of an import":    func() error { return errorOf(phone.Publish(w.Ctx, api.Draft{Text: "storm", Import: "new"})) },
			"a delete":               func() error { return errorOf(phone.Delete(w.Ctx, post.ID, "")) },
			"a pending one's delete": func() error { return errorOf(phone.Delete(w.Ctx, unsent.ID, "")) },
			"a cancel":               func() error { return errorOf(phone.Cancel(w.Ctx, unsent.ID)) },
			"a profile":              func() error { return errorOf(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})) },
			"a profile's removal":    func() error { return errorOf(phone.RemoveProfile(w.Ctx, "")) },
			"a new identity":         func() error { return errorOf(phone.CreateIdentity(w.Ctx, "second", "")) },
			"an export":              func() error { return errorOf(phone.Secret(w.Ctx, "")) },
			"an identity's removal":  func() error { return phone.RemoveIdentity(w.Ctx, spare.Name) },
			"a mute":                 func() error { return phone.SetMuted(w.Ctx, spare.Key, true) },
		} {
			requests.Go(func() {
				began := time.Now()
				if err := request(); !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 2*time.Second {
					t.Errorf("%s took %v: %v", name, time.Since(began), err)
				}
			})
		}
		requests.Wait()
		time.Sleep(2 * time.Minute)
		Must(phone.Secret(w.Ctx, "first"))
		w.ExpectListed(phone, "post storm unsent")
	})
}

// wantNoRefusal is for a write that the disk has frozen on, and which is made when it thaws.
func wantNoRefusal(t *testing.T, err error) {
	if err != nil && !strings.Contains(err.Error(), "may yet be made") {
		t.Errorf("it is refused: %v", err)
	}
}

func errorOf[T any](_ T, err error) error { return err }

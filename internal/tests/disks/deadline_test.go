package disks_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func wantReplyInTime(t *testing.T, what string, request func() error) {
	t.Helper()
	began := time.Now()
	if err := request(); err != nil || time.Since(began) > 2*time.Second {
		t.Errorf("%s took %v: %v", what, time.Since(began), err)
	}
}

func TestWritesLeaveASlowDiskTheTimeThatItNeeds(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		member, phone := w.Peers[1], w.Phone()
		old := w.Save(phone, api.Draft{Text: "storm"})
		w.Save(member, api.Draft{Text: "storm"})
		Offline(phone, true)
		for _, p := range []*Peer{member, phone} {
			p.Disk.SetSyncDelay(1200 * time.Millisecond)
			Must(p.CreateIdentity(w.Ctx, "spare", ""))
			wantReplyInTime(t, "a post", func() error { return errorOf(p.Publish(w.Ctx, api.Draft{Text: "storm again"})) })
		}
		wantReplyInTime(t, "an offline delete", func() error { return errorOf(phone.Delete(w.Ctx, old.ID, "")) })
	})
}

func TestAGuardedPostLooksForAllItsVersionsAtOnce(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		phone, at := w.Phone(), time.Now().Add(-time.Hour)
		draft := api.Draft{Text: "final", Time: at, UnlessDeleted: true}
		for n := range 8 {
			draft.UnlessDeletedAs = append(draft.UnlessDeletedAs, api.Version{Text: fmt.Sprint("draft ", n), Time: at})
		}
		last := w.Save(phone, api.Draft{Text: "draft 7", Time: at})
		phone.Host.SetLink(simnet.Link{Delay: 290 * time.Millisecond})
		w.Pend(phone, api.Draft{Text: "from afar", Time: at.Add(-time.Hour), UnlessDeleted: true})
		w.Drain(phone)
		want := func(state api.State) func() error {
			return func() error {
				if receipt, err := phone.Publish(w.Ctx, draft); receipt.State != state {
					return fmt.Errorf("it is %q: %w", receipt.State, err)
				}
				return nil
			}
		}
		wantReplyInTime(t, "a new post", want(api.Pending))
		w.Drain(phone)
		wantReplyInTime(t, "its repeat", want(api.Saved))
		Must(phone.Delete(w.Ctx, last.ID, ""))
		w.Drain(phone)
		draft.Text = "another final"
		wantReplyInTime(t, "one that is held back", want(api.Deleted))
	})
}

func TestAWriteThatTheDiskFreezesOnIsAnsweredAndMadeOnce(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "storm", RequestID: "once"}
		w.Save(phone, api.Draft{Text: "calm"})
		phone.Disk.SetSyncDelay(time.Minute)
		began := time.Now()
		ctx, hangUp := context.WithCancel(w.Ctx)
		_, err := phone.Publish(ctx, draft)
		hangUp()
		if wantNoRefusal(t, err); err == nil || time.Since(began) > 13*time.Second {
			t.Errorf("after %v it gets %v", time.Since(began), err)
		}
		phone.Disk.SetSyncDelay(0)
		time.Sleep(time.Minute)
		post := w.Save(phone, draft)
		time.Sleep(Due)
		w.Expect("storm", post)
	})
}

func TestTheDeleteOfAnUnknownPostIsRefusedAfterOneSlowCommit(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		unknown := Must(posting.ParseID(w.Save(phone, api.Draft{Text: "storm"}).ID))
		for _, stall := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
			time.Sleep(time.Minute)
			phone.Disk.SetSyncDelay(stall)
			Must(phone.CreateIdentity(w.Ctx, fmt.Sprint("spare", stall.Milliseconds()), ""))
			phone.Disk.SetSyncDelay(0)
			unknown[len(unknown)-1]++
			if state, err := phone.Delete(w.Ctx, unknown.String(), ""); !errors.Is(err, api.ErrNotFound) {
				t.Errorf("after a commit of %v it is %q: %v", stall, state, err)
			}
		}
	})
}

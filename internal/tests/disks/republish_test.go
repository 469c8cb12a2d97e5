package disks_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestALostPostIsPublishedAgainWhenAsked(t *testing.T) {
	InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
		writer := w.AddOutsider()
		time.Sleep(time.Minute)
		var snapshots []*simdisk.Disk
		for _, p := range w.Peers {
			snapshots = append(snapshots, p.Disk.Snapshot())
		}
		draft := api.Draft{Text: "beacon", Time: time.Now().Add(-time.Minute)}
		w.Save(writer, draft)
		time.Sleep(3 * time.Minute) // its next recheck is an hour away
		for i, p := range w.Peers {
			w.Kill(p)
			p.Disk = snapshots[i]
		}
		for _, p := range w.Peers {
			w.Start(p)
		}
		time.Sleep(time.Minute)
		w.Expect("beacon")
		again := w.Save(writer, draft)
		time.Sleep(Due)
		w.Expect("beacon", again)
	})
}

func TestALostDeleteIsSentAgainWhenAsked(t *testing.T) {
	for name, again := range map[string]func(*World, *Peer, string){
		"by a delete": func(w *World, writer *Peer, id string) { Must(writer.Delete(w.Ctx, id, "")) },
		"by a purge":  func(w *World, writer *Peer, _ string) { w.Purge(writer, api.Purge{All: true}) },
		"offline": func(w *World, writer *Peer, id string) {
			heal := w.Part([]*Peer{writer}, w.Peers)
			Must(writer.Delete(w.Ctx, id, ""))
			heal()
			w.Drain(writer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
				writer := w.AddOutsider()
				post := w.Save(writer, api.Draft{Text: "regret"})
				time.Sleep(time.Minute)
				var snapshots []*simdisk.Disk
				for _, p := range w.Peers {
					snapshots = append(snapshots, p.Disk.Snapshot())
				}
				Must(writer.Delete(w.Ctx, post.ID, ""))
				time.Sleep(3 * time.Minute) // its next recheck is an hour away
				for i, p := range w.Peers {
					w.Kill(p)
					p.Disk = snapshots[i]
				}
				for _, p := range w.Peers {
					w.Start(p)
				}
				time.Sleep(time.Minute)
				w.Expect("regret", post)
				again(w, writer, post.ID)
				time.Sleep(Due)
				w.Expect("regret")
			})
		})
	}
}

func TestAPendingRepeatOfADeleteBringsBackNeitherItsTextNorItsPost(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		writer := w.AddOutsider()
		post := w.Save(writer, api.Draft{Text: "regret"})
		Must(writer.Search(w.Ctx, api.Request{Query: "regret"}))
		Must(writer.Delete(w.Ctx, post.ID, ""))
		w.Part([]*Peer{writer}, w.Peers)
		Must(writer.Delete(w.Ctx, post.ID, ""))
		if pending := Must(writer.Pending(w.Ctx)); len(pending) != 1 || pending[0].Text != "" {
			t.Errorf("pending: %+v", pending)
		}
		if state, err := writer.Cancel(w.Ctx, post.ID); !errors.Is(err, api.ErrConflict) {
			t.Errorf("its cancel gives %q, %v", state, err)
		}
		Must(0, writer.RemoveIdentity(w.Ctx, api.DefaultIdentity))
	})
}

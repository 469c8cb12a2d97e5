package disks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAFrozenDiskGivesUpItsPlace(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		writer := w.Phone()
		before := w.Save(writer, api.Draft{Text: "storm before"})
		replicas := w.ReplicasOf(before, "storm")
		frozen := replicas[0]
		frozen.Disk.SetSyncDelay(4 * time.Minute)
		during := w.Save(writer, api.Draft{Text: "storm during"})
		time.Sleep(time.Minute)
		frozen.Disk.SetSyncDelay(0)

		w.Kill(replicas[1])
		w.Kill(replicas[2])
		time.Sleep(time.Minute)
		after := w.Save(writer, api.Draft{Text: "storm after"})
		time.Sleep(Due)
		if answer := Must(writer.Search(w.Ctx, api.Request{Query: "storm"})); answer.Partial || len(answer.Results) != 3 {
			t.Fatalf("%d posts are found, partial %t", len(answer.Results), answer.Partial)
		}

		w.ComesToShow(3*time.Minute, frozen, api.Storing)
		w.Expect("storm", before, during, after)
	})
}

func TestANetworkRecoversWhenAllItsDisksThaw(t *testing.T) {
	InWorld(t, 12, 100, func(_ *testing.T, w *World) {
		writer, expectWhole := w.Phone(), w.SaveAllOverTheRing()
		for i, p := range w.Peers[:12] {
			time.AfterFunc(time.Duration(i%4)*5*time.Second, func() { p.Disk.SetSyncDelay(time.Minute) })
		}
		w.PendAll(writer, Numbered("storm", 30), time.Second)
		for _, p := range w.Peers[:12] {
			p.Disk.SetSyncDelay(0)
		}
		time.Sleep(2 * time.Minute)
		w.Drain(writer)
		expectWhole(writer)
	})
}

func TestTwoFrozenDisksOfFiveDoNotSlowAWriter(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		writer := w.Phone()
		for _, p := range w.Peers[:2] {
			p.Disk.SetSyncDelay(4 * time.Minute)
		}
		w.PendAll(writer, Numbered("storm w", 120), time.Second)
		if pending := Must(writer.Pending(w.Ctx)); len(pending) > 0 {
			t.Errorf("%d posts are pending", len(pending))
		}
		for _, p := range w.Peers[:2] {
			p.Disk.SetSyncDelay(0)
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestAFrozenDiskKeepsNoNewcomerOut(t *testing.T) {
	for frozen := range 3 { // a newcomer knocks at whichever follows it on the ring
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			InWorld(t, 3, 1000, func(_ *testing.T, w *World) {
				w.Peers[frozen].Disk.SetSyncDelay(4 * time.Minute)
				w.PendAll(w.Peers[(frozen+1)%3], Numbered("storm w", 20), time.Second)
				w.Peers[frozen].Disk.SetSyncDelay(0)
				for _, newcomer := range []*Peer{w.Add(), w.Add()} {
					w.Eventually("it has started", func() bool { return Must(newcomer.Status(w.Ctx)).Role != api.Client })
				}
				time.Sleep(time.Minute)
				for _, newcomer := range w.Peers[3:] {
					if !newcomer.Client().Overlay.IsMember() {
						w.T.Error("a newcomer is still kept out")
					}
				}
				time.Sleep(3 * time.Minute)
			})
		})
	}
}

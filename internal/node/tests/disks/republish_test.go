package disks_test

import (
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

package sets_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// nestHandovers gives a stopped peer the chain that ever denser posts around one order leave. Each link would take
// half a shard of them.
func nestHandovers(p *Peer, parent shard.Shard, order uint64, links uint8) {
	s := p.Disk.Open()
	defer s.Close()
	Must(0, s.Update(func(tx store.Writer) (err error) {
		for link := range links {
			entry := shard.Entry{Shard: parent, Handover: shard.Handover{Range: shard.RangeAt(order, 60-links+link)}}
			key, value := entry.Encode()
			err = errors.Join(err, tx.Put(store.Postings, key[:], value))
			parent = parent.Child(entry.Handover, order)
		}
		return err
	}))
}

func TestWritesReachTheEndOfALongChainOfHandovers(t *testing.T) {
	InWorld(t, 3, 100, func(t *testing.T, w *World) {
		writer, date := w.AddOutsider(), time.Now().Add(-time.Hour)
		first := w.Save(writer, api.Draft{Text: "deep first", Time: date})
		for _, p := range w.Peers {
			w.Kill(p)
			nestHandovers(p, shard.Word("deep").Shard, Must(posting.ParseID(first.ID)).Order(), 20)
		}
		for _, p := range w.Peers {
			w.Start(p)
		}
		time.Sleep(drainTime)
		w.Expect("deep", first)

		second := Must(writer.Publish(w.Ctx, api.Draft{Text: "deep second", Time: date}))
		Must(writer.Delete(w.Ctx, first.ID, ""))
		time.Sleep(time.Minute)
		if pending := w.Listed(writer); len(pending) > 0 {
			t.Fatalf("pending after a minute: %v", pending)
		}
		w.Expect("deep", second)
	})
}

package sets_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A stand-in signs a hand-over while a member is off, and has left when that returns.
func TestAHandoverOutlivesTheStandInThatSignedIt(t *testing.T) {
	InWorld(t, 3, 10000, func(t *testing.T, w *World) {
		writer, reader, member := w.AddOutsider(), w.AddOutsider(), w.Peers[2]
		w.Kill(member)
		time.Sleep(time.Minute)
		w.Grow(1)
		posts := flare(w, writer, func() {})
		time.Sleep(drainTime)
		w.ExpectTied("flare", posts, 100)
		w.Kill(writer)
		w.Kill(w.Peers[3])
		time.Sleep(time.Minute)
		w.Start(member)
		neverSilentlyShort(w, reader, "flare", len(posts), time.Minute)
		t.Log(holdersOfHandovers(w, shard.Word("flare").Shard), "of three have the lanes")
		for range 3 {
			w.Add()
			neverSilentlyShort(w, reader, "flare", len(posts), time.Minute)
			t.Log(holdersOfHandovers(w, shard.Word("flare").Shard), "have them after a join")
		}
		w.ExpectTied("flare", posts, 100)
	})
}

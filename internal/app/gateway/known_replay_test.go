package gateway

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAReplayAtAnotherGatewayUsesItsAuthorsRateThere(t *testing.T) {
	const rate = 2
	world.InWorld(t, 5, rate, func(t *testing.T, w *world.World) {
		first, peer := w.Phone(), w.Phone()
		recording, writes := recordingApp(first.Node)
		for i := range rate {
			world.Must(recording.Publish(w.Ctx, api.Draft{Text: "ferry" + world.MarksFor(i)}))
			world.Must(first.Submit(w.Ctx, writes.signed[i]))
		}
		w.Drain(first)
		gateway := newThrifty(peer.Node)
		author, fromAuthor := guest(w, gateway, 0)
		_, fromStranger := guest(w, gateway, 2)
		world.NextPeriod()
		world.Must(author.Publish(fromAuthor, api.Draft{Text: "calm"})) // which leaves its permit there
		w.Drain(peer)
		world.NextPeriod()
		world.Offline(peer, true) // so that they stay under way
		for _, signed := range writes.signed {
			bare := api.Prepared{Messages: signed.Messages[:1], Signatures: signed.Signatures[:1]}
			world.Must(gateway.Submit(fromStranger, bare))
		}
		knownbug.Always(t, func() error {
			_, err := author.Publish(fromAuthor, api.Draft{Text: "tide"})
			if err != nil && !isRefused(err) {
				t.Fatal(err)
			}
			return err
		})
	})
}

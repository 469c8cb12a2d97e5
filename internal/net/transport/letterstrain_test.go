package transport

import (
	"context"
	"testing"
	"time"
)

// A go-between knows the box, and can make up any number of senders.
func TestLettersThatNobodyAwaitsFeignNoStrain(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		reader := n.start(1, unlimited)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		box := reader.OpenMailbox(ctx)
		for i := range maxLetters {
			liar := n.start(2+i, unlimited)
			liar.send(burst{
				to: reader.peer.Addr, peer: must(liar.keys.newSession(reader.ID())), kind: kindLetter, call: uint64(box.Box),
				frames: []frame{{typ: frameBusy, flags: flagStrained}},
			})
		}
		if time.Sleep(time.Second); reader.Strained() {
			t.Errorf("the reader takes %.0f%% of the network to be short of upload", 100*reader.Strain())
		}
	})
}

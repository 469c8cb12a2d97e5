package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

func TestAMemberWhosePacketsQueueMarksItsAnswersAndPutsOffSpareCopies(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		member, caller := n.start(1, Config{}), n.start(2, Config{})
		fetch := Method[upload.Share, int]{Code: 70, Class: Repair, Leases: true}
		fetch.Sort = func(_ peerid.Peer, share *upload.Share) upload.Work { return upload.Work{Share: *share} }
		fetch.Handle(member.Endpoint, func(context.Context, peerid.Peer, upload.Share) (int, error) { return 0, nil })
		for _, queued := range []bool{false, true} {
			if queued {
				member.socket.setLink(5*testRTT, 5_000_000)
			}
			for i := range 100 {
				if member.ask(ping, caller, order{}); i%10 == 0 { // only a peer that is polled counts as a member
					must(fetch.Call(t.Context(), caller.Endpoint, member.peer, upload.Vital))
				}
				if time.Sleep(testRTT); member.ShortItself() {
					break
				}
			}
			_, err := fetch.Call(t.Context(), caller.Endpoint, member.peer, upload.Spare)
			if errors.Is(err, ErrBusy) != queued || caller.Short(member.peer.ID) != queued {
				t.Errorf("with a queue: %v; marked: %v; a spare copy: %v", queued, caller.Short(member.peer.ID), err)
			}
		}
	})
}

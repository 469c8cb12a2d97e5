package fleet

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestCallsMadeForAHostilePeerAreBookedToIt(t *testing.T) {
	const honest, hostile, code = 0, 1, 1
	f := &Fleet{config: Config{Plan: &plan.Plan{Peers: []plan.Peer{honest: {}, hostile: {Hostile: 1}}}}}
	server := meter{&Peer{fleet: f}}
	for _, caller := range []int{honest, hostile, hostile} {
		serving := server.Serving(t.Context(), simnet.PrivateAddr(caller))
		server.Calling(serving, code, transport.Publish, peerid.Peer{})
		server.Sent(code, transport.Publish, simnet.PrivateAddr(honest), false, 100)
	}
	want := []history.CostLine{
		{Purpose: history.ForWrite, Method: opcode.Name(code), Cost: history.Cost{Calls: 1, Packets: 1, RequestBytes: 100}},
		{Purpose: history.ForHostile, Method: opcode.Name(code), Cost: history.Cost{Calls: 2, Packets: 2, RequestBytes: 200}},
	}
	if got := f.TakeCosts(); !slices.Equal(got, want) {
		t.Errorf("booked %+v, want %+v", got, want)
	}
}

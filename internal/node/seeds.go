package node

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// seedPatience is how long a seed gets to answer before the member is told, or it is let be.
const seedPatience = 3 * time.Second

func (n *Node) checkSeeds(lookUp func(context.Context) []netip.AddrPort) {
	check := func(seeds []netip.AddrPort) {
		for _, seed := range seeds {
			n.chores.Go(func() { n.checkSeed(n.ctx, seed) })
		}
	}
	check(n.cfg.Join)
	n.chores.Go(func() { check(lookUp(n.ctx)) })
}

// checkSeed notices when a folder of one network is told to join another. That is not fatal, since
// the address of an old seed may have passed to a stranger.
func (n *Node) checkSeed(ctx context.Context, seed netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	welcome, err := n.client.Endpoint.Hello(ctx, seed)
	if err != nil || bytes.Equal(welcome.Greeting, n.rules.Encode()) {
		return
	}
	problem := api.Problem{
		Code:    "other_network",
		Message: fmt.Sprintf("The peer at %v is of another network than this folder, so it was not joined.", seed),
		Advice:  "To join that network, start a new peer on an empty --dir.",
	}
	n.otherNetwork.Store(&problem)
	n.cfg.Log.Warn("the peer to join is of another network than this folder; to join it, use an empty --dir", "join", seed)
}

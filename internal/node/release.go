package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	module = "github.com/murmur-search/murmur"
	// A list of members waits versionPatience for their versions, and asks so many at once.
	versionPatience, versionsAtOnce = time.Second, 32
	maxVersionChars                 = 64
)

// release is set by the linker in a release.
var release string

var versionMethod = transport.Method[struct{}, string]{
	Code: opcode.Version, Class: transport.Membership, ReplyBytes: maxVersionChars, Habitual: true, Quick: true,
}

// Version returns the release's name, or else this module's version in the program's build.
func Version() string {
	info, ok := debug.ReadBuildInfo()
	if release != "" || !ok {
		return release
	}
	for _, dependency := range info.Deps {
		if dependency.Path == module {
			return dependency.Version
		}
	}
	return info.Main.Version
}

func (n *Node) serveVersion() {
	versionMethod.Handle(n.client.Endpoint, func(context.Context, peerid.Peer, struct{}) (string, error) {
		return n.cfg.Version, nil
	})
}

// askVersions fills in those of the members that are present. Each is that member's own word.
func (n *Node) askVersions(ctx context.Context, members []api.Member, peers []peerid.Peer) {
	ctx, cancel := context.WithTimeout(ctx, versionPatience)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(versionsAtOnce)
	for i, peer := range peers {
		if peer.ID == n.client.Endpoint.ID() {
			members[i].Version = n.cfg.Version
		} else if members[i].Presence == api.MemberPresent && ctx.Err() == nil {
			calls.Go(func() error {
				version, _ := versionMethod.Call(ctx, n.client.Endpoint, peer, struct{}{}) // or it stays unknown
				members[i].Version = fmt.Sprintf("%.*s", maxVersionChars, version)
				return nil
			})
		}
	}
	_ = calls.Wait() // none fails
}

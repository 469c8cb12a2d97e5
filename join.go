package murmur

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/node"
)

// Invitation takes a new peer into a network. Its Text goes in Config.Join.
type Invitation = api.Invitation

// readJoin returns the addresses that Config.Join names, and its invitation if it has one.
func readJoin(join []string) (addresses []string, invited *invitation.Invitation, err error) {
	for _, entry := range join {
		if !invitation.In(entry) {
			addresses = append(addresses, entry)
			continue
		}
		read, err := invitation.Parse(entry)
		if err != nil {
			return nil, nil, node.BadSetting("cannot join", err)
		}
		if invited != nil && invited.Network != read.Network {
			return nil, nil, api.Errorf(ErrInvalid, "cannot join: the invitations are to different networks")
		}
		addresses, invited = append(addresses, read.Addresses...), &read
	}
	return addresses, invited, nil
}

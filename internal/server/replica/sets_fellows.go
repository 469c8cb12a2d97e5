package replica

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

// fellows returns the members of the sets that the table names or has open.
func (t *table) fellows() (peers []peerid.Peer) {
	for _, s := range t.stretches {
		for _, set := range slices.Concat([]lease.Set{s.Named}, s.Open) {
			peers = append(peers, set...)
		}
	}
	return peers
}

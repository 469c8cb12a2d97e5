package disks_test

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/dht/standing"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestDeclaredCopiesOfTwoReplicasHideNoPostOfACutsFirstSeconds(t *testing.T) {
	OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
		sides := [2][]*Peer{slices.Clone(c.Peers[4:]), slices.Clone(c.Peers[:4])}
		for _, original := range sides[0][2:] {
			c.Peers = append(c.Peers, &Peer{Host: Must(c.Net.Add(HomeLink)), Disk: original.Disk})
		}
		copies := c.Peers[8:]
		copyFolders(copies...)()
		c.Part(sides[0], slices.Concat(sides[1], copies))
		for _, p := range copies {
			c.Start(p)
		}
		if err := c.PostOnBothSides(sides, standing.Term); err != nil {
			t.Error(err)
		}
	})
}

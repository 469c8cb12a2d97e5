package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestFoldersThatWereMovedInTurnOutlastARestartOfAll(t *testing.T) {
	for _, size := range []int{3, 5, 8} {
		t.Run(fmt.Sprint(size, " peers"), func(t *testing.T) {
			overDays(t, size, 0, func(_ *testing.T, c *calendar) {
				expectWhole := c.saveAllOverTheRing()
				for _, p := range c.peers {
					c.kill(p)
					copyFolders(p)()
					c.start(p)
					c.eventually("the moved peer stores", func() bool { return c.shows(p, api.Storing) })
				}
				c.killAll(c.peers)
				c.startAll(c.peers)
				time.Sleep(time.Minute)
				expectWhole(c.peers[0])
			})
		})
	}
}

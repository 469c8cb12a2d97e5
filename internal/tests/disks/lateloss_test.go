package disks_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPostThatAWordLosesAfterItsFirstDayIsPutBack(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		post := c.Save(c.Peers[0], api.Draft{Text: "tram"})
		key := shard.KeyAt(shard.Word("tram").Shard.Home, Must(posting.ParseID(post.ID)))
		pass := func(days int) {
			for range 2 * days { // a day at once would pass for an absence
				c.RunFor(12 * time.Hour)
				time.Sleep(Due)
			}
			time.Sleep(3 * time.Minute)
		}
		pass(2)
		c.KillAll(c.Peers)
		for _, p := range c.Peers {
			st := p.Disk.Open()
			Must(0, st.Update(func(w store.Writer) error { return w.Delete(store.Postings, key[:]) }))
			Must(0, st.Close())
		}
		startAll(c, c.Peers)
		time.Sleep(time.Minute)
		c.Expect("tram")
		pass(2)
		c.Expect("tram", post)
	})
}

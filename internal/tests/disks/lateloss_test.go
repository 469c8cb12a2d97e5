package disks_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// loseUnderTram takes a post from that word on every peer's disk.
func loseUnderTram(c *Calendar, peers []*Peer, post api.Receipt) {
	key := shard.KeyAt(shard.Word("tram").Shard.Home, Must(posting.ParseID(post.ID)))
	c.KillAll(peers)
	for _, p := range peers {
		st := p.Disk.Open()
		Must(0, st.Update(func(w store.Writer) error { return w.Delete(store.Postings, key[:]) }))
		Must(0, st.Close())
	}
}

func passDays(c *Calendar, days int) {
	for range 2 * days { // a day at once would pass for an absence
		c.RunFor(12 * time.Hour)
		time.Sleep(Due)
	}
	time.Sleep(3 * time.Minute)
}

func loseOnItsThirdDay(c *Calendar, draft api.Draft) api.Receipt {
	post := c.Save(c.Peers[0], draft)
	passDays(c, 2)
	loseUnderTram(c, c.Peers, post)
	startAll(c, c.Peers)
	time.Sleep(time.Minute)
	c.Expect("tram")
	return post
}

func TestAPostThatAWordLosesAfterItsFirstDayIsPutBack(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		post := loseOnItsThirdDay(c, api.Draft{Text: "tram"})
		passDays(c, 2)
		c.Expect("tram", post)
	})
}

func TestImportingAPostAgainPutsItBackUnderAWordThatHasLostIt(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		draft := api.Draft{Text: "tram", Time: time.Unix(1000, 0), Import: "old", UnlessDeleted: true}
		post := loseOnItsThirdDay(c, draft)
		c.Save(c.Peers[0], draft)
		time.Sleep(2 * time.Minute)
		c.Expect("tram", post)
	})
}

func TestAPostThatANearlyFullDeviceHasSavedIsPutBack(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		members := slices.Clone(c.Peers)
		phone, file := addOnFile(t, c.World, 96<<10, true)
		for n, fits := uint32(0), true; fits; n++ { // until there is no room for what a peer can do without
			key := binary.BigEndian.AppendUint32([]byte("ballast"), n)
			Must(0, file.Update(func(w store.Writer) error {
				err := w.IfRoom(func(w store.Writer) error { return w.Put(store.Meta, key, make([]byte, 50)) })
				fits = w.Get(store.Meta, key) != nil
				return err
			}))
		}
		post := c.Save(phone, api.Draft{Text: "tram"})
		time.Sleep(Due)
		loseUnderTram(c, members, post)
		for _, p := range members {
			c.Start(p)
		}
		time.Sleep(5 * time.Minute)
		c.Expect("tram", post)
	})
}

package disks_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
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

// rewrite puts a record, or nothing, in a post's place in some shards on every peer's disk.
func rewrite(c *Calendar, peers []*Peer, id posting.ID, as map[shard.Shard]*posting.Record) {
	c.KillAll(peers)
	for _, p := range peers {
		st := p.Disk.Open()
		for in, record := range as {
			key := shard.KeyAt(in.Home, id)
			Must(0, st.Update(func(w store.Writer) error {
				if record == nil {
					return w.Delete(store.Postings, key[:])
				}
				_, value := (&shard.Entry{Shard: in, Record: record}).Encode()
				return w.Put(store.Postings, key[:], value)
			}))
		}
		Must(0, st.Close())
	}
	startAll(c, peers)
}

// lostDelete is a post of a phone, and the laptop that has deleted it two days ago.
type lostDelete struct {
	*Calendar
	members       []*Peer
	phone, laptop *Peer
	post          *posting.Record
}

func (l *lostDelete) asClient(cfg *node.Config) { l.SetClock(cfg); cfg.ClientOnly = true }

// deleteElsewhere leaves the phone off, unless it is to see the delete.
func deleteElsewhere(c *Calendar, phoneSees bool) *lostDelete {
	l := &lostDelete{Calendar: c, members: slices.Clone(c.Peers)}
	c.Tune = l.asClient
	l.phone, l.laptop = c.Add(), c.Add()
	time.Sleep(Due)
	Must(l.laptop.CreateIdentity(c.Ctx, api.DefaultIdentity, Must(l.phone.Secret(c.Ctx, ""))))
	id := Must(posting.ParseID(c.Save(l.phone, api.Draft{Text: "tram ferry"}).ID))
	if time.Sleep(Due); !phoneSees {
		c.Kill(l.phone)
	}
	c.Tune = c.SetClock
	c.Kill(l.members[0])
	st, key := l.members[0].Disk.Open(), shard.KeyAt(shard.Word("tram").Shard.Home, id)
	l.post = Must(shard.Decode(key[:], Must(store.Get(st, store.Postings, key[:])))).Record
	Must(0, st.Close())
	c.Start(l.members[0])
	Must(l.laptop.Delete(c.Ctx, id.String(), ""))
	c.Drain(l.laptop)
	passDays(c, 2)
	return l
}

func TestADeleteThatIsLostAfterItsFirstDayIsMadeAgain(t *testing.T) {
	for _, name := range []string{"everywhere", "by the author's shard", "by a word"} {
		t.Run(name, func(t *testing.T) {
			OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
				l := deleteElsewhere(c, false)
				lost := map[shard.Shard]*posting.Record{shard.Word("tram").Shard: l.post}
				if name != "by a word" {
					lost[shard.Author(l.post.Author, shard.Posts)] = l.post
				}
				if name == "everywhere" {
					lost[shard.Word("ferry").Shard] = nil
				} else {
					c.Kill(l.laptop)
				}
				rewrite(c, l.members, l.post.ID, lost)
				c.Tune = l.asClient
				c.Start(l.phone)
				passDays(c, 3)
				for _, query := range []string{"tram", "ferry", "from:" + l.post.Author.String()} {
					c.Expect(query)
				}
			})
		})
	}
}

// Neither device has kept the post's words.
func TestKnownBugADeleteThatOnlyAWordLosesAfterItsFirstDayStaysLost(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		l := deleteElsewhere(c, true)
		rewrite(c, l.members, l.post.ID, map[shard.Shard]*posting.Record{shard.Word("tram").Shard: l.post})
		passDays(c, 3)
		knownbug.Always(t, func() error {
			if len(c.FindAll(l.members[0], "tram", 1)) > 0 {
				return errors.New("a whole answer has the deleted post")
			}
			return nil
		})
	})
}

func TestKnownBugAnAppsPostThatAWordLosesAfterItsFirstDayStaysLost(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		post := Must(App(c.Peers[0]).Publish(c.Ctx, api.Draft{Text: "tram"}))
		passDays(c, 2)
		loseUnderTram(c, c.Peers, post)
		startAll(c, c.Peers)
		passDays(c, 3)
		knownbug.Always(t, func() error {
			if len(c.FindAll(c.Peers[0], "tram", 1)) == 0 {
				return errors.New("a whole answer lacks the saved post")
			}
			return nil
		})
	})
}

package cuts_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// bringOneTerm has three members return after a day with a post under the first of its two words.
// That word's holders copy it, and may then restart one by one.
func bringOneTerm(c *Calendar, restart bool) error {
	ranked := c.RankedAt("west")
	three, reader := ranked[9:12], ranked[0]
	signer := posting.Signer{Network: reader.Rules().ID(), Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	post := Must(signer.Post(time.Unix(9e8, 0), "west wind"))
	key, value := (&shard.Entry{Shard: shard.Word("west").Shard, Record: post}).Encode()
	c.KillAll(three)
	time.Sleep(2 * time.Minute)
	for range 3 { // a day at once would pass for an absence of all
		c.RunFor(9 * time.Hour)
		time.Sleep(time.Minute)
	}
	for _, p := range three {
		st := p.Disk.Open()
		Must(0, st.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }))
		Must(0, st.Close())
		c.Start(p)
	}
	c.Eventually("the post is copied", func() bool {
		return len(Must(reader.Search(c.Ctx, api.Request{Query: "west"})).Results) > 0
	})
	if time.Sleep(Due); restart {
		c.RestartWith(ranked[:overlay.RoutePeers], 12*time.Second, nil)
	}
	if time.Sleep(6 * time.Minute); len(c.FindAll(reader, "wind", 1)) == 0 {
		return errors.New("a whole answer for its other word lacks the post")
	}
	return nil
}

func TestWhatMembersBringUnderOneWordReachesItsOther(t *testing.T) {
	Long(t)
	OverDays(t, 12, 0, func(_ *testing.T, c *Calendar) { Must(0, bringOneTerm(c, false)) })
}

func TestReplicasThatRestartStillRestoreWhatTheyHaveCopied(t *testing.T) {
	Long(t)
	OverDays(t, 12, 0, func(_ *testing.T, c *Calendar) { Must(0, bringOneTerm(c, true)) })
}

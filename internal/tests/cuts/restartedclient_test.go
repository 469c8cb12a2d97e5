package cuts_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Each replica is told of more words than it keeps the posts of.
func TestClientsThatRestartWhileTheyRestoreLeaveNoFlags(t *testing.T) {
	Long(t)
	OverDays(t, 9, 0, func(t *testing.T, c *Calendar) {
		three, reader, words := c.Peers[6:9], c.Peers[0], Numbered("west", 120)
		signer := posting.Signer{Network: reader.Rules().ID(), Secret: ed25519.NewKeyFromSeed(make([]byte, 32))}
		c.KillAll(three)
		for _, p := range three {
			st := p.Disk.Open()
			for text := range slices.Chunk(words, 6) {
				post := Must(signer.Post(time.Unix(9e8, 0), strings.Join(text, " ")))
				key, value := (&shard.Entry{Shard: shard.Word(text[0]).Shard, Record: post}).Encode()
				Must(0, st.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }))
			}
			Must(0, st.Close())
			restartAs(c, p, true)
		}
		restored := func() int {
			return len(Must(reader.Search(c.Ctx, api.Request{Query: "from:" + signer.Key().String()})).Results)
		}
		for began := time.Now(); restored() < 15; time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("nothing is restored")
			}
		}
		for _, p := range three {
			restartAs(c, p, true)
		}
		time.Sleep(5 * time.Minute)
		for _, word := range words {
			if len(c.FindAll(reader, word, 10)) != 1 {
				t.Errorf("%s lacks its post", word)
			}
		}
	})
}

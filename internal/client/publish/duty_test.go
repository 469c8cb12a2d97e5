package publish

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestADutyThatWaitsOnDiskIsExcusedToo(t *testing.T) {
	p := &Publisher{Config: Config{Store: simdisk.NewDisk().Open()}}
	p.Verifier = &posting.Verifier{Signature: network.Verify}
	author := posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	post, err := author.Post(time.Unix(1000, 0), "tide")
	if err != nil {
		t.Fatal(err)
	}
	tombstone, err := author.Tombstone(post.ID)
	if err == nil {
		err = p.Store.Update(func(w store.Writer) error { return p.Owe(w, tombstone, post, 0) })
	}
	if err != nil {
		t.Fatal(err)
	}
	for excused, winner := range []posting.Sum{{}, tombstone.Sum} {
		cleared := wire.Cleared{Winner: winner, Losers: []posting.Sum{post.Sum}, ID: post.ID}
		cleared.Signature = ed25519.Sign(author.Secret, cleared.Message(author.Network))
		if p.Excuse(&cleared); p.Store.Count(store.Outbox) != 1-excused {
			t.Fatalf("%d duties are left after word of %x", p.Store.Count(store.Outbox), winner)
		}
	}
}
